# A begun file paid a respelled copy of its ID

**Found by** a model that tested the clients.

**Symptom.** A file that had paid `Okt-27` also paid an added `Okt 27`.

**Cause.** A begun file skipped the check for dates in all rows.

**Fix.** The check still applies to a row whose ID differs from another in the file only by separators.

**What failed.** The first fix ignored only separators, and a model that tested it got `26. Okt` paid after `Okt-26`.

**Cost.** None.

**Test.** `TestBegunFileWithLocalMonthsIsCompleted`.
