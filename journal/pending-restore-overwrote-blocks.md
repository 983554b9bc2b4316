# A pending restore overwrote live blocks at an upgrade

**Found by** a model that tested operations.

**Symptom.** A restore was killed during its renames, and release 3, which ignores it, ran on the home. The next start of release 5 finished the restore, and renamed the backup's short block file over the live one. Separately, `verify` ignored `backup.json` if `node.key` lay beside it.

**Cause.** The activation assumed that nothing else had written to the stores. Any directory with a key counted as a home.

**Fix.** If a store holds a name that the activation would replace, the pending restore is discarded. The state's manifest leaves first and arrives last, so any release that ran in between has written such a name. A directory with a manifest and no signer is a backup.

**Not done.** A restore that was killed between its commit and its first rename still finishes at the upgrade. It overwrites nothing: the live files become previous files, without a message.

**Test.** `TestInterruptedRestoreEndsWithAllOldOrAllNewFiles`, case "after an earlier release has run", and `TestBackupWithACopyOfTheKeyIsStillABackup`.
