# Concurrent commands lost a signature, a receipt or results

**Found by** models that tested payments and deployment.

**Symptom.** Two `transaction sign` or `approval sign` commands on one file both exited with 0, and the file had one signature. Two transfers with one `--receipt` path left one receipt. Paying `payments.002` replaced the results of `payments.001`.

**Cause.** The signers read and replaced the file without a lock. A new file's name was tested long before it was written, by a rename that replaces. The outputs of a payment file dropped any extension.

**Fix.** `sign` and `combine` hold a lock on the file, and check after waiting that it was not replaced. `--receipt` and `--output` create their name exclusively when they write. An extension with a digit stays in the outputs' names, and results that another state directory wrote are renamed, as receipts are. The search for an earlier release's results keeps the old name, or such a file would have been paid again.

Reserving the receipt's name before paying was rejected: after a crash, the empty file would refuse the repeated command.

**Cost.** A signer waits for another's passphrase prompt. The second of two transfers with one `--receipt` path is paid and warns, because an error exit would invite a second payment. Results from before this build are kept once under another name.

**Test.** `TestConcurrentSignersKeepEverySignature`, `TestReceiptDoesNotReplaceAFileThatAppearedMeanwhile`, `TestNumberedFilesKeepSeparateResults` and `TestResultsOfAFileWithAnotherExtensionAreKept`.
