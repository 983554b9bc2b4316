# Abandoned blocks in `unarchived/` hid those of the kept chain

**Found by** a model that tested the fixes to storage. A second one found that a restore put the files back.

**Symptom.** A node left a chain whose blocks it had already pruned, and later pruned the same heights again. It served the abandoned blocks, so no new archive could backfill, one stopped with a conflict, and backups included them.

**Cause.** Only the log was replaced. Of two files with one height, the node serves the first by name.

**Fix.** Abandoned files move to `unarchived/abandoned/`, which is neither served nor backed up. A file with the common blocks atomically replaces one that spans the fork. Nothing is deleted.

- `fence override --abandon-blocks-after` selects the files by height.
- A running node selects them by block hash: at its start, every minute, and before it prunes a block that it has not compared. At the start it also follows parent hashes through the files below its log. It moves a file back if the log descends from its last block, so a restore of the wrong chain can be undone.
- `restore` skips a file that equals an abandoned one.

**Cost.** Each start reads the footers of the unarchived files, which delays pruning but not voting. The file that spans a fork needs up to 1 GiB more.

**What failed.** The first fix covered only the override, and moved a spanning file with its common blocks. Selecting the file at each read was rejected, because the kept files are deleted once archives prove them, and then nothing contradicts the others.

**What remains.** A node that runs no override and skips the heights by a snapshot has no block to compare. A checkpoint does not tell to which chain a file below it belongs, and withholding every unlinked file would hide the last copy of kept blocks.

**Test.** `TestAbandonedBlocksLeaveTheUnarchivedFiles`, `TestFollowerServesNoAbandonedUnarchivedBlock`, `TestRestoreReinstatesNoAbandonedUnarchivedFile`, `TestOverrideKeepsTheCommonBlocksOfAnUnarchivedFile`, `TestAbandonedFilesAreSeparatedBeforeTheKeptBlocksArePruned`, `TestPrunedFilesFollowTheChainOfTheLog` and `TestInterruptedAbandonmentLosesNoBlock`. `TestAbandonedBlockBelowASnapshotIsNotServed` is expected to fail.

On real processes, a validator and a follower pruned blocks 1 to 4,096, abandoned those after 77, and pruned them again. Before the fix, an archive that caught up from the follower stopped with a conflict at 4,096. With it, the archive reached the head.
