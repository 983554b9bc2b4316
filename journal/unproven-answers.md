# One node could falsify an answer that has no proof

**Found by** a model that read the manual against the promises.

**Symptom.** With `TrustsNodeState`, the first node's balance or key status was returned, however many nodes were listed. `reconcile --use-index` passes if its only node omits entries that sum to zero.

**Cause.** A limited token gets no state proofs, and nothing proves that a statement is complete.

**Fix.** A bare value needs an equal one from a second node, at the same or a later height. Without one the read fails over, and finally fails, unless nobody disputes the value and at most two listed nodes may accept the token. That includes the state with which the client proves a refusal final.

**Cost.** One more request for each read, and up to 2 s if the other of two nodes is silent. A client that lists three or more needs two of them.

**What failed.** The first fix accepted a bare value if every other node failed or rejected the token, and a statement if no other node had the index. It argued that reads must survive the crash of all nodes but one. That let a faulty node lie during any outage of the others, to a user who had listed them to prevent exactly that. It also missed the proof of a refusal, where one false "no balance" could make a caller pay again.

The second fix demanded two answers from any list of several nodes. Two nodes were then less available than one, so each restart in a rolling upgrade stopped payments. It also refused to reconcile where only one listed node had the index, although listing that node alone gave the same answer. Both were undone.

**Open.** A node that alone has the index, or alone answers of at most two, can still do both, and no client can prevent that under rules 1 to 5. A state leaf hashes several accounts together, so a proof reveals the others. The state commits to no count or hash of an account's entries, so a history with a credit and an equal debit gives a limited token the same provable facts as one without them.

So for each false answer there is another ledger for which it is true, and whose messages differ only in hashes that the client cannot open. A client that rejects the false answer rejects that true one too. Both modes are off by default, and without them the client uses proofs and whole blocks.

**Tests.** `TestOneNodeCannotFalsifyAnUnprovenValueWhileAnotherAnswers`, `TestOneNodeCannotFalsifyAnUnprovenValueWhileTheOthersAreDown`, `TestOneNodeCannotFalsifyTheStateThatProvesARefusal`, `TestUnprovenValuesAreReadDespiteOneFailedNode`; in TypeScript, "one node cannot falsify an unproven balance while another answers" and "one node cannot falsify the state that proves a refusal". Expected to fail: `TestOnlyNodeCannotFalsifyAnUnprovenValue`, `TestOnlyNodeCannotOmitEntriesThatSumToZero`.
