# An outgoing quorum could prove a state current

**Found by** a model that followed up [the restored validator](restored-validator-old-state.md) by reading the code. A unit test shows it; it was not run on real processes.

**Symptom.** A validator that receives the last blocks of its validator set late counts as current for 5 s, however far the next set has gone, if a quorum of the old set is cut off with it.

**Cause.** The proof argues that height head+2 has no certificate, because its signers would have committed head+1. It counted the power of the set of head+1, which need not overlap those signers. The restart handshake already used the right set.

**Fix.** A validator probes and counts the set of head+2.

**Cost.** At the last height of a set, a proof needs a quorum of the next set. The previous proof covers that height for 5 s.

**Test.** `TestOutgoingQuorumDoesNotProveTheHeadCurrent`.
