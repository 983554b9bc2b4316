# Abandoned blocks in `unarchived/` hid those of the kept chain

**Found by** a model that tested the fixes to storage.

**Symptom.** A validator abandoned blocks that it had already pruned, and later pruned the same heights again. It served the abandoned blocks, so no new archive could backfill, and its backups included them.

**Cause.** Only the log was replaced. Of two files with one height, the node serves the first by name.

**Fix.** `fence override --abandon-blocks-after` first moves each file with a later block to `unarchived/abandoned/`, which is neither served nor backed up.

**What remains.** A node that changes chains without that command, such as a follower, keeps its files. A checkpoint alone does not tell to which chain a file below it belongs. A second model found that restoring a backup from before the override puts the files back; no fix for that has been tried.

**Test.** `TestAbandonedBlocksLeaveTheUnarchivedFiles`. `TestFollowerServesNoAbandonedUnarchivedBlock` and `TestRestoreReinstatesNoAbandonedUnarchivedFile` are expected to fail.
