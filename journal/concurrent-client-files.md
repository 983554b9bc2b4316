# Concurrent commands lost a signature, a receipt or results

**Found by** models that tested payments and deployment.

**Symptom.** Two `transaction sign` or `approval sign` commands on one file both exited with 0, and the file had one signature. Two transfers with one `--receipt` path left one receipt. Paying `payments.002` replaced the results of `payments.001`.

**Cause.** The signers read and replaced the file without a lock. A new file's name was tested long before it was written, by a rename that replaces. The outputs of a payment file dropped any extension.

**Fix.** `sign` and `combine` hold a lock on the file, and check after waiting that it was not replaced. `--receipt` and `--output` create their name exclusively when they write, and commands with one `--receipt` path take turns through a lock file. An extension with a digit stays in the outputs' names, and results that another state directory wrote are renamed, as receipts are. The search for an earlier release's results keeps the old name, or such a file would have been paid again.

The exclusive creation alone left the second transfer paid and without its receipt file. Reserving the name with an empty file was rejected: after a crash, that file would refuse the repeated command.

**Cost.** A signer waits for another's passphrase prompt. Results from before this build are kept once under another name.

**Test.** `TestConcurrentSignersKeepEverySignature`, `TestOnlyOneOfTwoTransfersWithOneReceiptPathIsPaid`, `TestReceiptDoesNotReplaceAFileThatAppearedMeanwhile`, `TestNumberedFilesKeepSeparateResults` and `TestResultsOfAFileWithAnotherExtensionAreKept`.
