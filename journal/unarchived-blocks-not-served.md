# An archive could not fetch the blocks that peers kept for it

**Found by** a model that read the pruning code. A test then showed it.

**Symptom.** With `history.retained_blocks`, validators kept unproven files in `unarchived/`. An archive that had lost or skipped those blocks could not fetch them, so it never proved them, and the files stayed for ever.

**Cause.** A node served only its log, and a repair asked only the peers whose log held the height.

**Fix.** A request for a pruned record is answered from `unarchived/`. A repair or backfill asks the peers that have pruned the height last.

**Cost.** A few refused requests at each retry if nobody holds a block. Catch-up still uses only logs, so an archive whose newest block is below every peer's log needs another archive.

**Test.** `TestArchiveBackfillsFromTheUnarchivedFilesOfItsSeed`.
