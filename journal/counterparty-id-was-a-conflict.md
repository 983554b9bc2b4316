# A counterparty's own ID made a settlement a conflict

**Found by** a model that tested the clients.

**Symptom.** One payer had used the ID `1001` for an unrelated transfer of release 4. A settlement whose owner chose the same ID exited with 7.

**Cause.** The search for payments of release 4 accepted any payment of any payer.

**Fix.** In both SDKs, the earlier payment must belong to the ID's owner, or be a settlement that debits it or has a leg between the same accounts.

**What failed.** The first fix lacked the last case. A model that tested it added a payer with a lower address to a paid settlement, and its legs paid again.

**Cost.** A transfer of release 4 that is corrected into a settlement with another owner pays again, as one of release 5 does.

**Test.** "a counterparty's own ID of release 4 is no conflict" in `devnet.test.ts`, and `TestCancelsAndConflictsBesideRelease4AreTrue/id_of_a_counterparty` fails without the fix. The original script passes.
