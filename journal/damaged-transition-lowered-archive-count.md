# A damaged transition let a full node prune on one operator's proof

**Found by** a model that tested the fixes for recovery.

**Symptom.** In a network that one operator had founded, a full node with a damaged first transition file deleted blocks that only one operator's archive held.

**Cause.** It took the operators from the set before the damaged file.

**Fix.** While its stored transitions are damaged, it requires the archives of two operators, whatever the set.

**What failed.** The first fix only used the last stored set. A model that tested the operator's tools damaged the last transition after its block was pruned, and the node deleted blocks again.

**Cost.** In a network of one operator, a full node with a damaged transition waits for a larger volume.

**Test.** `TestDamagedTransitionDoesNotLowerTheRequiredArchiveCount` and `TestDamagedTransitionOfAPrunedBlockDoesNotLowerTheRequiredArchiveCount` fail without the fix.
