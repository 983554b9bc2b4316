# A stalled signer held a payment call without end

**Found by** a model that tested the clients.

**Symptom.** If an external signer stopped answering, `payOnce` outlasted `timeoutMs`, and `PayOnce` its context. If that happened at the cancel of release 4's key, the caller never learned that the payment had succeeded.

**Cause.** Both SDKs awaited the signatures outside the call's deadline.

**Fix.** The wait ends with the call, as an unknown outcome, because another transaction may have used the key. A payment that has succeeded is still reported as paid.

**Cost.** The signer's request cannot be canceled, so its late signature is discarded.

**Tests.** `TestContextEndsTheWaitForASigner`; in TypeScript, "timeoutMs ends the wait for a signer".
