# Refusals without proof

**Found by** a model that tested the SDKs.

**Symptom.** An executed payment was returned as refused, behind a load balancer that repeated the request at a second node, or after one faulty node answered `malformed`.

**Cause.** The clients believed a refusal because of its code, or because the caller declared a first submission.

**Fix.** A refusal is final only if the bytes or certified data prove it, or if the bytes never left the client. Any other is an `InconclusiveRefusalError` with the same code. A state proof is not enough, because whoever received the bytes can submit them once the state changes.

**Cost.** Commands exit with 5 instead of 3 for `feature_not_active`, `unknown_sender` and `overloaded`.

**Tests.** `TestExecutedFirstSubmissionIsNeverReportedAsRefused`; in TypeScript, "a paid transaction is never reported as refused".

**Rerun.** On real processes, the transfer behind the retrying balancer ended as an unknown outcome with the code `unavailable`. With the node that answers for a damaged copy, the command and TypeScript returned the receipt in 4 of 4 payments.

**The outbox example** then stopped at every inconclusive refusal, so a faulty first node, or a stored transaction with a distant expiry, blocked all later payments at every run. It now asks each node, and discards such a transaction. A refusal that every node repeats concerns the payer, and ends with its cause. Tests: `TestOneNodesRefusalDoesNotBlockTheOutbox`, `TestDistantExpiryIsNotSubmittedAgain`.
