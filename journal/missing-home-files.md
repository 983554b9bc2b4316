# A node could not start after a disk replacement, or survive a repair beside a bad tokens file

**Found by** a model that tested operations, and one that read the code.

**Symptom.** With only the files that the runbook named, the node exited for the missing `tokens`, and then for the missing `balances.entries`, although peers offered a snapshot. A repair ended a running node whose tokens file had an invalid line.

**Cause.** Opening the API treated every error of these files as fatal, and a repair opens it again. The genesis import fell back to a snapshot only if no file was configured.

**Fix.** A missing tokens file admits no one and is logged, as in a running node. After the first start, opening the API behaves like a reload, and keeps the previous certificate. A missing balances file requests a snapshot, and while no peer offers one the node looks for the file again. The runbook names every file.

**Cost.** A mistyped path shows in the log and in `status` instead of the exit code.

**Test.** `TestOnlyAnInvalidTokensFileAtTheFirstStartIsFatal` and `TestNodeRecoversFromPeersWithoutItsTokensAndBalancesFiles`.
