# A backup that had lost its newest blocks verified

**Found by** a model that tested operations.

**Symptom.** With its block file truncated to half, a `--reuse-state` backup of height 47 passed `verify` and `restore` at height 22.

**Cause.** Both commands opened the backup with a node's crash recovery, which discards a torn last record. Nothing recorded what the backup had held, so a missing oldest or newest file passed too.

**Fix.** A backup ends with a complete record, so any later byte is an error, also in the backups of earlier releases. New backups list their height and file sizes in `backup.json`, which earlier releases ignore. In a backup without that file, a loss of whole records at either end leaves no trace.

**Cost.** A directory that an operator assembles from the files of a node that lost power is refused if its last record is torn. The error names the size to which the file can be truncated.

**Test.** `TestRestoreLosesNoBlock/incomplete_backup`.
