# A false expiry was believed

**Found by** a model that read the client.

**Symptom.** A paid transaction was reported as `expired` on the claims of two nodes, or of the only listed one.

**Cause.** A header after the expiry proves that a transaction can no longer commit, not that it never did. Claims carry no signature, so no count of them is a proof.

**Fix.** Both SDKs find the validity window by bisection and verify that none of its blocks contains the transaction. Without those blocks the outcome is unknown.

**Cost.** An expiry reads up to five minutes of blocks. A token that is limited to accounts never gets a final `expired`.

**Tests.** `TestFalseExpiryOfEveryNodeIsNotBelieved`, and the TypeScript test of that name.
