# A block stream never left a slow node

**Found by** a model that tested the SDKs.

**Symptom.** Through a node that delivered a block every 3 s, `nerova credits` printed 20 of 60 credits. Leaving a paused node took 4.5 s.

**Cause.** The only check was a 4 s timer that each block reset.

**Fix.** The stream compares the time that it waits for blocks with the block time between them, and moves to the next node once it has lost 2 s. Blocks that are over 4 s old must arrive at twice the chain's rate. It moves between blocks and does not blame the node, because the client's own link may be slow; a shorter timeout would then discard every large block. Once a block is due, the heartbeat check of other reads applies.

Three more reads stayed at a node or ended too early. An empty statement page must now advance by a block, unless it is filtered. `GetChainProof` verifies each node's transitions before it accepts them. `credits` waits through a halt also while it reads a statement or the assets.

**Tests.** `TestBlockStreamLeavesANodeThatFallsBehind`, `TestBlockStreamLeavesASilentNodeBeforeItsTimeout`, `TestEmptyStatementPagesCannotHoldAReadWithinOneBlock`, `TestChainProofFailsOverFromANodeThatOmitsTransitions`, `TestCreditStreamWithTheIndexOutlastsAHalt`.

A model that tested the clients then saw `credits` still exit 30 s after the quorum was killed: real nodes refuse the block stream itself with `unavailable`. A stream that waits for an unverified height now outlasts that too (`TestBlockStreamOutlastsALossOfTheQuorum`).
