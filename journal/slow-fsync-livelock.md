# No block committed if a needed validator's fsync took over 2 s

**Found by** a model that tested consensus.

**Symptom.** With three of four validators online and 2.3 s per fsync on one, no block committed in 180 s.

**Cause.** A validator sends nothing during the fsync of a vote. After a fixed 2 s of silence its peers stopped counting it, and ended the round however far the timeouts had grown.

**Fix.** A node that has prevoted tolerates silence for as long as its timeouts have grown, unless the responsive validators are a quorum. The nth failed leaderless round adds n increments instead of one.

**What failed on the way.** The first fix gave 12 empty blocks in 180 s, because round 0 still failed. It had two definitions of silence. A slow validator that sent a message while it was still committing the parent counted as responsive, which removed the extension, and as silent, which ended the round. Both now use `computeSilenceTime`. Our guesses that the growth was lost between heights, or waited for smaller blocks, were wrong.

**Cost.** Timeouts reach their maximum of 20 s after 9 failed leaderless rounds instead of 40.

**Test.** `TestTimeoutsAdaptToTheDiskOfANeededValidator/2.3s` requires that round 0 commits every block of a minute.

**What remains.** `TestFirstHeightsAfterADiskSlowsDownKeepTheGapBound` shows a gap of 13 s. The slow validator is the next proposer, so round 0 fails, and each later round change waits for its fsync. We tried tolerating 0.8 s more silence from the first height on, and then also 2 s more for a half-prevoted round of a bare quorum. Neither changed the gap, because rounds 0 and 1 end before any prevote.
