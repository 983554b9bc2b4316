# A restore failed if the unarchived files had their own volume

**Found by** a model that tested operations.

**Symptom.** With a mount point or a symbolic link at `data/blocks/unarchived/`, `restore` refused the node's own backup with `invalid cross-device link`.

**Cause.** It staged the unarchived files on the log's volume, with hard links for those that the home already had. The others needed space on that volume.

**Fix.** They are staged in `unarchived/restore.tmp/`, and counted against that directory's volume.

**Cost.** An earlier build does not delete that directory after an interrupted restore. The next restore of this build does.

**Test.** `TestRestoreWithUnarchivedFilesOnAnotherVolume` and `TestUnarchivedFilesNeedNoSpaceOnTheVolumeOfTheLog`. The original case passes on real processes.
