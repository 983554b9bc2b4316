# Concurrent calls of a new TypeScript client rejected genuine receipts

**Found by** a model that tested the SDKs.

**Symptom.** After one change of the validator set, 18 of 20 concurrent `exportReceipts` calls threw `VerificationError`.

**Cause.** Each call stored its own chain for the endpoint after it had fetched the genesis. A call added transitions to one chain and then verified against another.

**Fix.** The first chain that is stored stays.

**Test.** "concurrent calls of a new client accept genuine receipts".
