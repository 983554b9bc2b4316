# A restore dropped the last copy of newer blocks

**Found by** a model that tested operations.

**Symptom.** An archive restored its own earlier backup. Its later blocks, which the validators had pruned, left its log, and it never followed again. On other nodes, `restore` said to delete the previous files once the node had passed their last height. The node passed it with a snapshot, and the advice deleted the last copy.

**Cause.** The [earlier fix](restore-dropped-archive-history.md) compared only the first heights of the two logs. Both it and the advice assumed that peers still hold every block after a backup.

**Fix.** An archive joins the logs whenever its own has a block that the backup lacks. The log that starts earlier is staged, and the other one repairs all of its damage and extends it. The advice names each range that the restored log lacks, and requires that an archive or the node holds it.

Joining on every node was rejected: a validator is restored because its disk is damaged, and that must not make the restore fail.

**Cost.** The archive replays from the backup's state at its next start. The restore is refused if the two logs leave a gap, or if a block that only the archive has is damaged.

**Test.** `TestRestoreLosesNoBlock`, cases `archive` and `repeated`. The latter asserted the wrong advice, and now asserts the missing range.

**Original cases.** In both testers' scripts for the advice, `restore` now requires that an archive or the node holds the skipped range (blocks 55 to 4511, and 15 to 4812). Neither script deletes the previous files any more, because each waits for the old wording. Both still exit with 1, since they ask the running nodes for a block that is only in the kept files and in the peer's `unarchived/`.
