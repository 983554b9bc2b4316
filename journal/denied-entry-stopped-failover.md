# A token's denial at one node ended a submission

**Found by** a model that tested the clients.

**Symptom.** With one token for each operator, of which the first lacked the paying account, every submission ended with `permission_denied`. The second node was never asked.

**Cause.** The denial had become a refusal of one entry, and both SDKs took that new code for a fact about the ledger.

**Fix.** It describes only that node, so the SDKs ask the others, and return it once none accepts the transaction.

**Tests.** `TestRefusalsThatFailOver`; in TypeScript, "a denied transaction goes to the next node".
