# A needed validator did not wait for a stopped holder of its blocks

**Found by** a model that tested the core.

**Symptom.** A validator returned during a halt, while the only node with its next blocks was down for 30 s. It loaded a snapshot and was fenced, so the network stayed halted after that node returned.

**Cause.** It waited for a block only while a connected peer claimed it.

**Fix.** While the network is stalled, a validator that has lost no block or vote waits up to five minutes in any case, if its head is older than the replay-protection window.

**What failed.** A model that tested the first fix found that it delayed a snapshot that would not fence by five minutes, which led to the condition on the head's age. It also found that a peer's replay ended the wait, so only a new maximum of the network's height now ends a stall (`TestReplayOfAPeerDoesNotEndAStall`).

**Cost.** If no node has the blocks, the snapshot, and so an override after it, comes five minutes later. So does a snapshot that would not fence, if the halt itself has aged the head. After a false height, a follower prefers replay until the network passes that height.

**What remains.** A holder that is down for longer still leaves the validator fenced. A validator that restored a backup does not wait, because its snapshot usually fences nothing, and it does not know the time of its last vote (`TestRestoredValidatorWaitsForAStoppedHolderOfItsBlocks`).

**Test.** `TestNeededValidatorWaitsForAStoppedHolderOfItsBlocks` fails without the fix.
