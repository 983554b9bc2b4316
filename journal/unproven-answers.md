# One node could falsify an answer that has no proof

**Found by** a model that read the manual against the promises.

**Symptom.** With `TrustsNodeState`, the first node's balance or key status was returned, however many nodes were listed. `reconcile --use-index` passes if its only node omits entries that sum to zero.

**Cause.** A limited token gets no state proofs, and nothing proves that a statement is complete.

**Fix.** A bare value needs an equal one from a second node, at the same or a later height. Without one the read fails over, and finally fails. That includes the state with which the client proves a refusal final. Of several listed nodes, two must supply a statement.

**Cost.** One more request for each read, and a client that lists two nodes needs both. It tolerates a failure only with three.

**What failed.** The first fix accepted a bare value if every other node failed or rejected the token, and a statement if no other node had the index. It argued that reads must survive the crash of all nodes but one. That let a faulty node lie during any outage of the others, to a user who had listed them to prevent exactly that. It also missed the proof of a refusal, where one false "no balance" could make a caller pay again.

**Open.** A node that is listed alone can still do both, and no client can prevent that under rules 1 to 5. A state leaf hashes several accounts together, so a proof reveals the others. The state commits to no count or hash of an account's entries, so a history with a credit and an equal debit gives a limited token the same provable facts as one without them.

So for each false answer there is another ledger for which it is true, and whose messages differ only in hashes that the client cannot open. A client that rejects the false answer rejects that true one too. Both modes are off by default, and without them the client uses proofs and whole blocks.

**Tests.** `TestOneNodeCannotFalsifyAnUnprovenValueWhileAnotherAnswers`, `TestOneNodeCannotFalsifyAnUnprovenValueWhileTheOthersAreDown`, `TestOneNodeCannotFalsifyTheStateThatProvesARefusal`, `TestOnlyIndexedNodeOfSeveralCannotReconcile`; in TypeScript, "one node cannot falsify an unproven balance while another answers", "one node cannot falsify the state that proves a refusal" and "the only indexed node of several cannot reconcile". Expected to fail: `TestOnlyNodeCannotFalsifyAnUnprovenValue`, `TestOnlyNodeCannotOmitEntriesThatSumToZero`.
