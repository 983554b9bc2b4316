# A long statement could not be reconciled in TypeScript

**Found by** a model that read the fix of [calls that never ended](typescript-calls-never-ended.md).

**Symptom.** `reconcileStatement` failed after 180 s although every node was answering, and so did each repetition.

**Cause.** That fix gave all pages of all endpoints one deadline.

**Fix.** The timeout starts again for each endpoint and with each verified entry. Empty pages do not restart it, so a faulty node still cannot keep the call running.

**Test.** "a reconciliation outlasts timeoutMs while entries arrive".
