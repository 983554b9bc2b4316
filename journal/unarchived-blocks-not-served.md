# An archive could not fetch the blocks that peers kept for it

**Found by** a model that read the pruning code. A model that tested operations showed it with an archive that was stopped for longer than `retained_blocks`.

**Symptom.** With `history.retained_blocks`, validators kept unproven files in `unarchived/`. An archive that had missed, lost or skipped those blocks could not fetch them, so it never proved them, and the files stayed for ever.

**Cause.** A node served only its log, and an archive asked only the peers whose log held the height.

**Fix.** A request for a pruned record is answered from `unarchived/`. A repair, a backfill or an archive's catch-up asks the peers that have pruned the height last.

**Cost.** A few refused requests at each retry if nobody holds a block. A backup still holds only the log. The files are sealed, so `cp` copies them safely, and the runbook for lost blocks names them.

**Test.** `TestArchiveBackfillsFromTheUnarchivedFilesOfItsSeed` and `TestArchiveCatchesUpFromTheUnarchivedFilesOfItsSeed`.

**What failed.** Catch-up first served every such block, [even block 1](empty-node-replayed-pruned-blocks.md).
