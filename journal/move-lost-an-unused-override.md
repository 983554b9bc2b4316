# A move loses an override that no vote has followed

**Found by** a model that tested the fixes of the fence.

**Symptom.** A validator lost its signing record, was overridden, and was moved before it voted. `move finish` succeeded, but the node was fenced again. A second override resumed the network.

**Cause.** Opening a copy clears its override, and the move code does not state whether the original had one.

**Fix.** None was tried. It needs another format of the move code, and the failure is on the safe side.

**Test.** `TestMoveKeepsAnOverrideThatNoVoteHasFollowed` is expected to fail.
