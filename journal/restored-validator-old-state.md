# A restored validator served old state as current

**Found by** a model that tested consensus.

**Symptom.** A validator had 70% of the power when its backup was taken, and 25% when it was restored. While it replayed the heights at which it had 70%, it answered reads with old balances.

**Cause.** The restart handshake and the freshness proof both need a quorum that has no block above the head. Both counted the node's own power without asking its signing record, which held later votes. In the outdated set, the node was a quorum alone, or with lagging peers.

**Fix.** The node counts itself like a peer: only once its head has reached the height that its record shows. A record that turns out to be stale voids the proof. The handshake needs the rule too, because it is the proof for the first 5 s. While it is incomplete, a majority of connected peers sets the network height, so the node also enters `catching_up`.

**Cost.** Such a validator is `starting` or `catching_up` where it was `fenced`.

**Tests.** `TestValidatorWithRestoredBlocksServesNoOldState` in the simulator, and `TestValidatorCountsItselfOnlyFromTheHeightOfItsSigningRecord`. The script `restart/testdata/missing_blocks` expected two lagging peers to complete the handshake of a node with later votes. It now requires the third.

**What failed.** Using the height of the node's own handshake reply kept a fenced validator in `starting` after a restart, because a fence is two above the last committed height. A simulation with a lagging peer passed without the fix, so the unit test covers that case.
