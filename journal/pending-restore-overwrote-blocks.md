# A pending restore overwrote live blocks at an upgrade

**Found by** a model that tested operations.

**Symptom.** A restore was killed during its renames, and release 3, which ignores it, ran on the home. The next start of release 5 finished the restore, and renamed the backup's short block file over the live one. Separately, `verify` ignored `backup.json` if `node.key` lay beside it.

**Cause.** The activation assumed that nothing else had written to the stores. Any directory with a key counted as a home.

**Fix.** If a store holds a name that the activation would replace, the pending restore is discarded. The state's manifest leaves first and arrives last, so any release that ran in between has written such a name. A directory with a manifest and no signer is a backup.

If no file has moved yet, a block file that is newer than the commit discards the restore too.

**Cost.** The operator repeats a discarded restore.

**Test.** `TestInterruptedRestoreEndsWithAllOldOrAllNewFiles`, the two cases "after an earlier release has run", and `TestBackupWithACopyOfTheKeyIsStillABackup`.
