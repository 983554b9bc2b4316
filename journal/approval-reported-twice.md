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

**Tests.** `TestRunsOfOneApprovalOnOneMachineReportOneNewPayment`, `TestMovedStateDirectoryKeepsAClaimWithoutAReceipt` and `TestConcurrentClaimsGiveEachTransactionOneOwner`.

## Release 6: an election on the ledger

The argument above rules out that exactly one run always reports a row. It does not rule out *at most one*, and it assumes that runs can send nothing but the payments.

| Option | Result |
|---|---|
| No run of an approval reports a new payment | The usual single run loses its totals. |
| Only the creator's home reports | The same for every approval that another machine pays. |
| An unsigned tag of the submitter in the transaction | Needs a new transaction format, and receipts do not cover it. |
| 24 presigned cancels of unused keys in each window, of which a machine commits a random 12 | Chosen. A single run is always elected, and two machines only if they draw the same half, once in 2.7 million. |

A machine wins if no other marker precedes its last one. If the markers of two machines interleave in a block, neither wins, and both report `paid_by_approval`. The election costs one block, one state entry, and 24 signatures for each signer and window, as many as 12 rows. Signers need release 6. The claims remain, because they divide the rows exactly among the runs of one machine.

`TestTwoRunsOfOneApprovalReportOneNewPayment` is now an ordinary test. It expects `paid` from the machine that sent first and `paid_by_approval` from the other.

### The cost for a slow signer

A transaction is valid for at most five minutes, so the default 8 hours have 120 windows, and the first run may start in any of them. Release 5.1 signs a payment and a cancel for each row and window, and the digest: 241 signatures for one row. Release 6 signs a payment and 24 markers, which makes 3,001, or 3,121 with the cancels before protocol version 6. The markers do not grow with the rows, so under version 6 a file of 24 rows needs as many signatures as in release 5.1, and a larger one fewer.

A run has no key, so it can differ from another only by which presigned transactions it sends. A budget of 241 leaves one marker for each window, and so no choice. The figures below are calculated.

| Option | Signatures for one row | Why not |
|---|---|---|
| 2, 8 or 16 markers | 361, 1,081 or 2,041 | Two machines draw the same half, and both report the rows, once in 2, 70 or 12,870 times. |
| Markers in only 5 windows | 241 | A run in another window must wait for up to an hour and a half, or report no row as `paid`. |
| No markers in a small approval | 121 | Either two runs can report a row, or none does. |
| Markers that stay valid for 8 hours, or one signature for many transactions | 145 or fewer | Both change which blocks are valid, and protocol version 6 is frozen. |
| Markers of a temporary key that the approval contains | 121 | Nodes refuse a cancel by an account that has never held the asset. Funding it moves money that no row has, and admitting it lets anyone add state without funds. |
| A default validity of 36 minutes | 226 | Scripts that rely on the documented 8 hours would find their approvals expired. |

None is both small and safe, so the count stays and is a known issue. Whoever creates an approval can choose the last option with `--expires`. A later protocol version could let the submitter add a tag that the receipt covers, which would replace the markers.
