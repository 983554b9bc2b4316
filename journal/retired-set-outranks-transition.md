# One header of a retired quorum outranked the correct transition

**Found by** a model that tested the SDKs.

**Symptom.** A Go client read once from a node that ran a retired quorum's chain. It then discarded the retirement that a correct node supplied, and returned a forged receipt.

**Cause.** The client rejected transitions that did not lead to its highest header, because a node can omit the transitions by which a set returns. So the first answer won. A forged transition did the same, because polls asked only for what followed it. After an idle time of up to ten minutes, verification did not wait for the poll. TypeScript kept a chain for each endpoint, never compared them and never polled.

**Fix.** One response cannot tell a forgery from an omission, so the clients keep both pieces of evidence and verify nothing until a node supplies the transitions that link them. After an omission any correct node does. After a forgery none can, and every call ends with a conflict. Each node is asked for what follows the last transition that it reported itself. Verification waits for a poll once the last one is a minute old.

Preferring the transition was rejected: a retired interim set and one node could then forge blocks. A permanent stop was rejected too, because one node could cause it without any key.

**Cost.** The first call after an idle minute takes one more round trip, or 500 ms if a sampled node is silent. Each endpoint sends the list of transitions once.

**Limit.** A poll waits 500 ms after its first answer, as for any silent node. A slower correct answer stops the client when it arrives.

**Tests.** `TestCorrectTransitionEndsTheHeadersOfARetiredSet`, `TestOmittedReturnOfASetNeitherStopsTheClientNorExtendsTheInterimSet`; in TypeScript, "one correct node retires a set at every endpoint", "a transition that contradicts an accepted header stops the client" and "a retired set cannot certify a new transaction offline". The last covers `verifyReceipt`, which checked neither the validity window nor the time of the next transition.
