# The alert for a filling disk could not fire

**Found by** a model that tested operations.

**Symptom.** With `history.archive_directory` on the block log's volume, `nerova_block_log_bounded` was 1 with 25 minutes of space left. With one unreadable header, the node reported 36,500 days. Either silences `NerovaDiskFilling`.

**Cause.** Any archive directory counted as freeing space. The estimate of growth read only the first file of its period.

**Fix.** An archive directory bounds the log only if its volume shares no space with the log's, whatever the archives hold. The estimate uses a later file if the first is unreadable.

**Cost.** The volumes are compared only at a start.

**Test.** `TestArchiveDirectoryBoundsTheLogOnlyOnAnotherVolume` and `TestLostBlockFileDoesNotHideTheRemainingDays`.
