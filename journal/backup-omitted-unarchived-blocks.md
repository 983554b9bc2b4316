# A backup omitted the unarchived block files

**Found by** a model that read the manual against the code.

**Symptom.** `data/blocks/unarchived/` may hold the last copy of old blocks. `backup` skipped it, so a lost disk lost those blocks although a backup had succeeded. `verify` never read it, and `restore` from a stopped home skipped it too.

**Cause.** All three commands handled only the files of the log.

**Fix.** `backup` copies the files after the log, so one that is pruned meanwhile is in either copy. It reads them itself, because they are immutable, and so it also works with a node of an earlier build. `--base` links the intact ones. `verify` checks their checksums and certificates, and `backup.json` lists them. `restore` adds them to the home's own, and gives a different file of the same name a numeric suffix.

**What was rejected.** The `restore` of releases 3 and 4 copies each entry of `data/blocks/` as a file, so a subdirectory there would have made new backups useless after a rollback. The copies are in `data/unarchived/` instead.

**Cost.** Backups grow by those files. A damaged one fails the backup, like a damaged file of the log, and the error says to move it away.

**Test.** `TestBackupIncludesUnarchivedBlocks` and `TestVerifyFindsADamagedOrLostUnarchivedFile`.
