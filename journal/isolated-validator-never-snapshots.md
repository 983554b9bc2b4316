# A validator that was removed during a partition never caught up

**Found by** a model that tested the core.

**Symptom.** Governance removed a validator that was cut off. One peer admitted it as a follower, and had pruned its next block. It stayed at its old height, in the mode `voting`, until it was restarted.

**Cause.** By its old head it was a validator with a complete handshake, which believes a height only from over a third of the power. Its only peer had less.

**Fix.** A validator that has committed nothing for 14 s, and is connected to no quorum, also believes most of its peers, as it does at its start.

**Cost.** A faulty peer that is the majority of such a validator's peers can make it look for a snapshot. That validator has no quorum anyway.

**Test.** `TestValidatorWithoutAConnectedQuorumFollowsMostOfItsPeers` fails without the fix.
