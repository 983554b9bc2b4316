# Backup and restore omitted three checks

**Found by** a model that read both commands.

**Symptom.** A small backup beside a large block log could use the node's reserve, so that the node refused payments. A restore of an archive could run out of space while it appended blocks. On an archive with a gap, `restore --delete-state` deleted the state and then refused a backup whose state preceded the gap's end.

**Cause.** The space left for the node followed the size of the backup, but the reserve follows that of the log. The restore counted only the files that it copies. It compared the state's height with the joined log only after the copy.

**Fix.** A backup leaves the reserve that the log's size implies. A restore counts the blocks that it appends, and compares the two heights before it deletes anything.

**Cost.** Both commands refuse earlier on a nearly full volume. The appended part of one block file is estimated from its share of the heights.

**Test.** `TestSmallBackupLeavesTheReserveOfALargeBlockLog`, `TestRestoreNeedsSpaceForAppendedBlocks` and `TestStateIsNotDeletedForABackupThatEndsBeforeTheGapOfAnArchive`.
