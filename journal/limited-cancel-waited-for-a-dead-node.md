# A cancel with a limited token waited a minute for a dead node

**Found by** a model that tested the clients.

**Symptom.** One of four listed nodes was dead, and the token excluded the payer of a settlement's first leg. Go's `CancelPayment` sent no cancel within its deadline of 20 s, and the settlement then paid.

**Cause.** The call first reads that payer's key of release 4. Three nodes denied the read, and the client retried the fourth for `RetryTimeout`.

**Fix.** In a cancel, the read of another payer's key ends after a failed round in which any node denied it, as in TypeScript. The cancel is sent, and its outcome is reported as unknown. A payment still retries that read, and does not proceed without it.

**Cost.** If only some nodes accept the token for that payer, and all of those fail once, the cancel reports an unknown outcome and must be repeated.

**Test.** `TestCancelDoesNotRetryADeniedKeyAtAFailedNode` fails without the fix. In the original script, the call took 0.4 s, and the later submission failed with `key_canceled`.

**What failed.** A model that tested this fix found that it gave up on a healthy distant node, which the first round leaves after 500 ms. Such a round is now repeated once, so a paused node delays each of the two reads by its timeout (`TestCancelRetriesADeniedKeyAtADistantNode`).
