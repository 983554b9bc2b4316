# An interrupted repair of an unarchived file blocked the next

**Found by** a model that tested the fixes for recovery.

**Symptom.** After a kill during the repair, every retry lacked the space that `repair.tmp` occupied.

**Cause.** Only the next repair replaced that file, after its check of the free space.

**Fix.** Each start deletes it.

**Cost.** None.

**Test.** `TestRestartDeletesTheFileOfAnInterruptedRepair` fails without the fix.
