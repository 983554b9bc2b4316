# A damaged transition file kept an archive from restoring

**Found by** a model that tested operations.

**Symptom.** An archive with a damaged or missing `*.transition` file refused an intact backup that held the file.

**Cause.** Joining the two logs repaired only block files, and verified each log with its own transitions.

**Fix.** Both logs are verified with one history: the backup's transitions, then the archive's later ones from its files or its blocks. That history repairs the staged files.

**Cost.** The archive's blocks after the backup are read once more.

**Test.** `TestRestoreRepairsTheTransitionsOfAnArchive`, with each of the two logs staged.
