# An archive stalls once its only seed has loaded a snapshot

**Found by** a model that tested operations.

**Symptom.** The seed lost its disk and skipped blocks with a snapshot. Its archive needed those, and stayed at height 16 although three other validators held them. `nerova peer add` of another archive or validator is the remedy that `status` names.

**Cause.** A follower connects only to its seeds, an archive skips no block, and only an archive backfilled.

**Fix.** A node backfills while a connected archive has stayed for 5 s at a height below its earliest block. Archives already announce their heights, so no message changes.

**Cost.** The seed downloads and stores those blocks. It stops short of its budget, and does nothing under `history.retained_blocks`, because it would prune them again. An archive that is further behind than its seed's retention needs another archive, as it does after pruning.

**Test.** `TestArchiveFollowsAfterItsOnlySeedHasLoadedASnapshot`.

**Original case.** The archive follows again, and its seed's log starts at height 1.
