# A counterparty's own ID made a settlement a conflict

**Found by** a model that tested the clients.

**Symptom.** One payer had used the ID `1001` for an unrelated transfer of release 4. A settlement whose owner chose the same ID exited with 7.

**Cause.** The search for payments of release 4 accepted any payment of any payer.

**Fix.** In both SDKs, the earlier payment must belong to the ID's owner or debit it.

**Cost.** None.

**Test.** "a counterparty's own ID of release 4 is no conflict" in `devnet.test.ts`, and `TestCancelsAndConflictsBesideRelease4AreTrue/id_of_a_counterparty` fails without the fix. The original script passes.
