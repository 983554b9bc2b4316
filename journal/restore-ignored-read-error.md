# A read error during a restore dropped an archive's newer blocks

**Found by** a model that tested the [fix for dropped newer blocks](restore-dropped-newer-blocks.md).

**Symptom.** While reads of the archive's newest block file failed, `restore` succeeded with a log that ended at the backup's height. The later blocks remained only among the previous files.

**Cause.** A log that is opened for repair reports the last height that it could read, and the restore took that for its end.

**Fix.** The restore of an archive fails before it changes anything. On any node, previous files whose end is unreadable give an error after the restore, instead of advice to delete them.

**Cost.** An archive whose newest file stays unreadable must repair it from peers, or the operator moves that file away, before a restore.

**Test.** `TestUnreadableEndOfTheLogIsReported`.
