# A spreadsheet could respell an ID with a non-English month

**Found by** a model that read the ID check.

**Symptom.** `Okt-27` was a valid ID. A German spreadsheet saves it as `Okt 27`, which is another ID and pays again.

**Cause.** The check for dates knew only English months.

**Fix.** Payment files also refuse dates with the ASCII month names of some twenty other languages, in every spelling that the English check covers. IDs are ASCII, so other scripts cannot occur.

The SDKs and `--payment-id` keep their syntax. No spreadsheet touches those IDs, and a program that retries a paid `set-1` or `out-5` would have been told to rename it, and so to pay it again.

**Cost.** A file with an ID such as `gen-1` is refused.

**Test.** `TestFileIDWithALocalMonthIsRefused`. No real spreadsheet was run.
