# Segment pulls filled the slow link of a needed validator

**Found by** a model that tested consensus.

**Symptom.** With a needed validator on 2 Mbit/s, heights kept ending in empty blocks 10 to 30 s after a burst.

**Cause.** The validator requested segments whose shards were still queued for it: the same 12, six times in 2.3 s. The replies delayed the next blocks.

**Fix.** A pull names only the last missing segment until that one arrives. The rest are then requested at once. A holder that still delivers shards of the parent height is not asked.

**Cost.** Repairing several lost segments takes one more round trip. One late shard of the parent excludes its sender from pulls until its next current shard, for at most 5 s.

**Test.** `TestBlocksAdaptToTheSlowLinkOfANeededValidator` and `TestAssemblerScripts/probe`. On seeds 0 to 4, the first had 4, 1, 4, 0 and 4 failed heights, and settled 6,069 to 27,624 transactions. On seeds 0 to 7 it now has none, and settles over 30,000. One run on real processes at 1 Mbit/s had a longest gap of 3.7 s. Earlier runs had 4.8 to 7.4 s, but on a far busier machine.

**What remains.** One to three heights still fail during the burst or the next 10 s. At 3,200 tx/s, one fails later too. Shards of rounds that have ended stay queued. `TestBurstOverASlowLinkCausesNoEmptyBlock` is expected to fail.

**Attempts.** Failed heights 10 to 30 s after bursts of 2,800, 3,000 and 3,200 tx/s, on seed 0:

| Change | Alone | With the rule on the parent's shards |
|---|---|---|
| None | 4, 4, 4 | |
| No retry to a holder that sent a shard within 0.5 s | 5, 4, 5 | 5, 4, 3 |
| Exponential backoff for each holder, from 2 s | 3, 4, 2 | 1, 3, 2 |
| Both | 3, 4, 1 | 0, 2, 2 |
| A window that grows with each reply, from the first missing segment | 1, 2, 1 | 1, 1, 0 |
| The same from the last missing segment | 4, 1, 1 | 0, 0, 1 |
| The last segment, then all (kept, as it needs fewer round trips) | | 0, 0, 1 |
