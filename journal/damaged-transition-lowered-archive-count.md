# A damaged transition let a full node prune on one operator's proof

**Found by** a model that tested the fixes for recovery.

**Symptom.** In a network that one operator had founded, a full node with a damaged first transition file deleted blocks that only one operator's archive held.

**Cause.** It took the operators from the set before the damaged file.

**Fix.** It uses the last stored set, as it does for its peers.

**Cost.** None.

**Test.** `TestDamagedTransitionDoesNotLowerTheRequiredArchiveCount` fails without the fix.
