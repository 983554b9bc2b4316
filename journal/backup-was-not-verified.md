# `backup` succeeded although `restore` refused its result

**Found by** a model that tested operations.

**Symptom.** With one flipped bit in a block of the node, or in the state that `--reuse-state` links, `backup` exited with 0.

**Cause.** Block files were copied, and the base's state linked, without a check of their contents. Nothing checked what releases 1 to 3 wrote either.

**Fix.** Every backup ends with the verification that `restore` makes. One that fails it is deleted.

**Cost.** A backup takes longer by the time of `nerova verify`, which reads the linked files too. The times in [large-backups.md](large-backups.md) exclude that.

**Test.** `TestBackupThatCannotBeRestoredFails`. `TestBackupOfSeveralChunksIsCompleteOrAbsent` sent a state that no block certified, and now sends such a block too.
