# Two runs of one approval both report a new payment

**Found by** a model that tested payments.

**Symptom.** Two simultaneous runs with one approval and separate state directories both report its rows as `paid` in this run. Each row is paid once.

**Cause.** A run owns a payment if its journal has that transaction. Both runs send the approval's own bytes, and get the same receipt.

**Not fixed.** The holders have no key, so they can send nothing that the other cannot, and neither the block nor a receipt records who submitted a transaction. A run that was refused cannot prove that its copy was not the one that committed.

| Option | Why not |
|---|---|
| Ask the node whether the transaction was new | Two nodes both say yes, and the answer has no proof. |
| Sign several nonces for each row, and pick one at random | It multiplies the signatures, changes the format, and two runs can still pick the same. |
| Let only the creator's state directory report `paid` | If another machine pays, as usual, no run reports the payment. |

**Test.** `TestTwoRunsOfOneApprovalReportOneNewPayment` is expected to fail.
