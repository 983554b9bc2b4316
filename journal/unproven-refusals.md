# Refusals without proof

**Found by** a model that tested the SDKs.

**Symptom.** An executed payment was returned as refused, behind a load balancer that repeated the request at a second node, or after one faulty node answered `malformed`.

**Cause.** The clients believed a refusal because of its code, or because the caller declared a first submission.

**Fix.** A refusal is final only if the bytes or certified data prove it, or if the bytes never left the client. Any other is an `InconclusiveRefusalError` with the same code. A state proof is not enough, because whoever received the bytes can submit them once the state changes.

**Cost.** Commands exit with 5 instead of 3 for `feature_not_active`, `unknown_sender` and `overloaded`.

**Tests.** `TestExecutedFirstSubmissionIsNeverReportedAsRefused`; in TypeScript, "a paid transaction is never reported as refused".
