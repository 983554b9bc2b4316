# The outbox could not resolve a record under a limited token

**Found by** a model that tested clients, from the code.

**Symptom.** With a token that is limited to accounts, every run failed on a record whose transaction had expired, and advised a flag that the example lacked.

**Cause.** Such a token gets key statuses without proofs, and the example could not set `TrustsNodeState`.

**Fix.** It has the commands' flag `-trust-node-state`. The flag is off by default, because a node that alone answers could then falsify a status.

**Cost.** None.

**Test.** `TestExpiredRecordIsSignedAgainUnderALimitedToken` shows the failure without the flag, and the new signature with it.
