# A payment file's exit code hid its outcome

**Found by** models that read and tested the commands, as leads.

**Symptom.** A file with a conflict and a failed row exited with 4 instead of 7. A paid file exited with 1 if its summary could not be printed.

**Cause.** The first of the joined errors sets the exit code, and the error of the output was among them.

**Fix.** A conflict comes first, and a failed output is a warning, as for a single payment.

**Test.** `TestFailedRowDoesNotHideAConflict`, and `TestPaymentFilesManual` for the output.
