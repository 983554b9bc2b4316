# A backfill stopped above the oldest surviving blocks

**Found by** a model that worked on [retention](history-retention.md#archives-that-lack-the-first-blocks).

**Symptom.** If the network's oldest blocks were lost, no archive could download the first five minutes of the others, nor the rest of that block file.

**Cause.** A backfill wrote only files of a fixed length, and indexed the five minutes before each. One missing block failed the whole file.

**Fix.** After such a failure, a binary search finds the oldest block that the peers hold. The backfill then neither fetches nor indexes below it. The log already answers `unknown` for an ID that could be in a block that it lacks. If older blocks return, the backfill first rewrites the files that lack their IDs, as it does after a restart.

**Cost.** About 25 more requests once, and one for each later retry.

**Test.** `TestBackfillReachesTheOldestSurvivingBlock` and `TestBackfillIndexesOlderBlocksThatReturn`.
