# Two runs of one approval both report a new payment

**Found by** a model that tested payments.

**Symptom.** Two simultaneous runs with one approval and separate state directories both report its rows as `paid` in this run. Each row is paid once.

**Cause.** A run owns a payment if its journal has that transaction. Both runs send the approval's own bytes, and get the same receipt.

**Fix for runs that share a home directory.** Before a run records a successful receipt, it claims that position of the block in `~/.config/nerova/approval-claims`. The first claim wins, and every other run reports `paid_earlier`. A claim names a random ID in the state directory, so it survives a crash before the record and a move of that directory.

A lock for the whole run was rejected: it misses a run that resumes after another has paid its rows, and a paused run would block the others. A claim before sending would leave a payment unreported if its owner never resumes.

**Cost.** A directory, a small file and a few fsyncs for each block in which an approval pays. Nothing deletes them. Without a writable home directory with hard links, the bug remains.

**Not fixed between machines.** The holders have no key, so they can send nothing that the other cannot, and neither the block nor a receipt records who submitted a transaction. A run that was refused cannot prove that its copy was not the one that committed.

No rule in the client can be right. Let run A send a row and lose its connection. In one history its copy commits. In another its copy is lost, and run B's equal bytes commit at the same position. A's state directory, the blocks and the state are equal in both, so A reports the same status: `paid` counts the row twice in the second history, and `paid_earlier` never counts it in the first. Only bytes that differ between the runs separate the two, and the approval's signature covers the whole transaction, so that needs a new transaction format.

| Option | Why not |
|---|---|
| Ask the node whether the transaction was new | Two nodes both say yes, and the answer has no proof. |
| Sign several nonces for each row, and pick one at random | It multiplies the signatures, changes the format, and two runs can still pick the same. |
| Let only the creator's state directory report `paid` | If another machine pays, as usual, no run reports the payment. |

**Tests.** `TestRunsOfOneApprovalOnOneMachineReportOneNewPayment`, `TestMovedStateDirectoryKeepsAClaimWithoutAReceipt` and `TestConcurrentClaimsGiveEachTransactionOneOwner`. For two machines, `TestTwoRunsOfOneApprovalReportOneNewPayment` is expected to fail.
