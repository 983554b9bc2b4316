# The refusal of an inactive feature was withheld until the expiry

**Found by** a model that read the manual against the promises.

**Symptom.** While a failed node might hold a copy without an admission deadline, the SDKs gave no explicit error for up to five minutes.

**Cause.** A refusal once meant that the transaction never executes, so it had to wait until no copy could.

**Fix.** `feature_not_active` is now an inconclusive refusal, which promises no such thing. The SDKs return it as soon as a new verified header shows that the version is inactive. A final refusal is impossible: whoever holds the signed bytes can submit them after the activation.

**Tests.** `TestInactiveFeatureIsReportedAlthoughAnAdmittedCopyHasNoDeadline`; in TypeScript, "an inactive feature is reported although a failed node may hold a copy".
