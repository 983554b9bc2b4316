# An archive stalls once its only seed has loaded a snapshot

**Found by** a model that tested operations. The bug is open, and no fix was attempted for lack of time.

**Symptom.** The seed lost its disk and skipped blocks with a snapshot. Its archive needed those, and stayed at height 16 although three other validators held them. `nerova peer add` of another archive or validator is the remedy that `status` names.

**Cause.** A follower connects only to its seeds, an archive skips no block, and only an archive backfills.

**Possible fix.** A validator could backfill down to the height of a connected archive of its operator.

**Test.** `TestArchiveFollowsAfterItsOnlySeedHasLoadedASnapshot`, expected to fail.
