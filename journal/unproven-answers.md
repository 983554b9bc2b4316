# One node could falsify an answer that has no proof

**Found by** a model that read the manual against the promises.

**Symptom.** With `TrustsNodeState`, the first node's balance or key status was returned, however many nodes were listed. `reconcile --use-index` passes if its only node omits entries that sum to zero.

**Cause.** A limited token gets no state proofs, and nothing proves that a statement is complete.

**Fix.** A bare value needs an equal one from a second node, at the same or a later height. If every node that answers has another, the read fails over. Failed nodes and nodes that reject the token are skipped, or the loss of one node in two would stop every payment.

**Cost.** One more request for each read, and up to 2 s if all other nodes are silent.

**Open.** A node that alone answers can still do both, and no client can prevent that under rules 1 to 5. A state leaf hashes several accounts together, so a proof reveals the others. The state commits to no count or hash of an account's entries, so a history with a credit and an equal debit gives a limited token the same provable facts as one without them.

So for each false answer there is another ledger for which it is true, and whose messages differ only in hashes that the client cannot open. A client that rejects the false answer rejects that true one too. It cannot wait for a second node either, because a slow correct node looks like a crashed one, and reads must survive the crash of all listed nodes but one. Both modes are off by default, and without them the client uses proofs and whole blocks.

**Tests.** `TestOneNodeCannotFalsifyAnUnprovenValueWhileAnotherAnswers`; in TypeScript, "one node cannot falsify an unproven balance while another answers". Expected to fail: `TestOnlyNodeCannotFalsifyAnUnprovenValue`, `TestOnlyNodeCannotOmitEntriesThatSumToZero`.
