# A node on an abandoned chain answered `expired` for a paid transaction

**Found by** a model that tested the fixes to storage.

**Symptom.** A follower had the checkpoint of the kept chain, but blocks of the abandoned one. It gave the final answer `expired` for a payment of the kept chain.

**Cause.** `checkExpired` trusted the time of a head that the node withheld from clients.

**Fix.** Such a head proves no expiry, so the answer is `unavailable`.

**Test.** `TestNodeServesNoBlockAfterAForkUntilItHoldsTheCheckpoint`.
