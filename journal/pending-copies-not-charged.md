# Copies of pending transactions cost a client no CPU time

**Found by** a model that read the admission code.

**Symptom.** In a unit test, 2,000 copies of one transfer added nothing to the client's CPU backlog, although a node checks the signature of each.

**Cause.** Only entries that were answered at once were charged. A copy waits for the receipt of its original.

**Fix.** Admission reports each transaction that the mempool already holds, and the API charges it as a resubmission.

**Cost.** One more lookup in the mempool for each admitted transaction.

**Tests.** `TestAdmissionChargesEachCopyOfAPendingTransaction` and `TestCopiesOfAPendingTransactionAreChargedToTheirClient`.
