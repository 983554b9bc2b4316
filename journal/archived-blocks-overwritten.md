# Pruning overwrote archived blocks after a restore

**Found by** a model that tested operations.

**Symptom.** A node restored a backup of height 6 after blocks 1 to 4,096 had moved to `history.archive_directory`. Pruning then renamed the backup's short file over the complete one, and 4,090 blocks were lost.

**Cause.** The move took an equal header for the copy that an interrupted move had left. A backup's newest file has the name and header of the file that is sealed later. With another node's backup the headers differed, and the move failed for ever instead.

**Fix.** A move replaces only a file with equal bytes. Any other file stays, and the new one gets a numeric suffix. That covers `unarchived/` and copies across file systems too. Keeping only the longer file was rejected, because it could be damaged where the shorter one is not.

**Cost.** After a restore, the archive directory can hold some blocks twice.

**Test.** `TestPruningARestoredLogOverwritesNoArchivedFile`. It replaces the assertion of `TestFailedArchivingKeepsBlocksReadable` that another log's file makes pruning fail, and requires both files to survive.
