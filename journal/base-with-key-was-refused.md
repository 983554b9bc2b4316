# `backup --base` refused an older backup with a copy of the key

**Found by** a model that tested the fixes to storage.

**Symptom.** A backup of release 3, 4 or the first build of 5 was refused as the home of a node once it held `node.key`.

**Cause.** A key counted as a copy only beside `backup.json`, which those builds do not write.

**Fix.** It also counts as a copy without `config.toml`, because no node can start there.

**Test.** `TestBackupWithACopyOfTheKeyIsStillABackup`.
