# A spreadsheet could respell an ID with a non-English month

**Found by** a model that read the ID check.

**Symptom.** `Okt-27` was a valid ID. A German spreadsheet saves it as `Okt 27`, which is another ID and pays again.

**Cause.** The check for dates knew only English months.

**Fix.** Payment files also refuse dates with the ASCII month names of some twenty other languages, in every spelling that the English check covers. IDs are ASCII, so other scripts cannot occur.

The SDKs and `--payment-id` keep their syntax. No spreadsheet touches those IDs, and a program that retries a paid `set-1` or `out-5` would have been told to rename it, and so to pay it again.

**Cost.** A new file with an ID such as `gen-1` is refused.

**Regression.** The check first ran when a file was read, so a file or approval with which the first build of release 5 had paid `PRO-19` could not be run again. It now covers only the rows that a run would send or a new approval lists. A batch that has already sent such an ID may finish, because its journal detects a respelled one.

**Tests.** `TestFileIDWithALocalMonthIsRefused`, `TestIDWithALocalMonthIsRefusedOnlyInANewPayment` and `TestBegunFileWithLocalMonthsIsCompleted`. No real spreadsheet was run.
