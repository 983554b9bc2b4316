# One client's refused transactions delayed the payments of all others

**Found by** a model that tested the API.

**Symptom.** A client repeated batches of 60 transactions with 16 wrong signatures each, on 300 connections. Another client's transfers through that node of two cores took a median of 8 to 46 s.

**Cause.** The node checks signatures in arrival order. Only batches of 64 or more entries took a slot of their client first, so one client could queue hundreds of smaller ones. They counted as small whatever their number of signatures, and were charged for one signature each.

**Fix.** Every batch takes a slot of its client, and then waits for the debt of its kind. The node chooses its queue by the number of signatures, holds a slot for about 4,096 at most, and reports how many it checked, so that each is charged. The other client's median is now 1.0 s.

Small and bulk batches have separate slots and debts. One debt was rejected: each small payment of a client that resubmits in bulk would have waited for it in turn.

**Cost.** A client's small batches are verified on at most half of the cores, as those of all clients together already were.

**Tests.** `TestSmallBatchesOfAClientAreVerifiedWithinItsParallelism`, `TestRefusedTransactionIsChargedForEachCheckedSignature`, `TestRefusalReportsTheSignaturesThatAdmissionChecked`.
