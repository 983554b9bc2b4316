# An unused override erases the mark in memory

**Found by** a model that tested the fixes of the fence.

**Symptom.** After `fence override` on a disk without a record, an old image counted as intact.

**Cause.** Every override lowers that mark, so that a vote under release 3 causes no fence. Before, only the next start lowered it.

**Fix.** None was tried.

**Cost.** None.

**Test.** None.
