# An old backup does not resume validators whose states are all damaged

**Found by** a model that tested the operator's tools.

**Symptom.** Four validators had pruned their first blocks to `unarchived/`, and every state was damaged. One restored a backup from below the others' logs. The network stayed halted for 100 s. A recent backup resumed it.

**Cause.** A node that waits for a snapshot announces its log only while its disk is full, so the restored node requests no block. The others decline its state, which is below their logs.

**Fix.** None was tried. An announcement makes the waiting node count as confirming a peer's head, and can make the restored node wait for a snapshot that nobody offers. The README's workaround names the backups that suffice.

**Test.** `TestOldBackupCatchesUpFromValidatorsWithDamagedStates` is expected to fail.
