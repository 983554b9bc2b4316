# A needed validator did not wait for a stopped holder of its blocks

**Found by** a model that tested the core.

**Symptom.** A validator returned during a halt, while the only node with its next blocks was down for 30 s. It loaded a snapshot and was fenced, so the network stayed halted after that node returned.

**Cause.** It waited for a block only while a connected peer claimed it.

**Fix.** While the network is stalled, a validator with an intact signing record waits up to five minutes in any case.

**Cost.** If no node has the blocks, the snapshot, and so an override after it, comes five minutes later. A holder that is down for longer still leaves the validator fenced.

**Test.** `TestNeededValidatorWaitsForAStoppedHolderOfItsBlocks` fails without the fix.
