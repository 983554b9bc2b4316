# No block committed if a needed validator's fsync took over 2 s

**Found by** a model that tested consensus.

**Symptom.** With three of four validators online and 2.3 s per fsync on one, no block committed in 180 s.

**Cause.** A validator sends nothing during the fsync of a vote. After a fixed 2 s of silence its peers stopped counting it, and ended the round however far the timeouts had grown.

**Fix.** A node that has prevoted tolerates silence for as long as its timeouts have grown, unless the responsive validators are a quorum. The nth failed leaderless round adds n increments instead of one.

**What failed on the way.** The first fix gave 12 empty blocks in 180 s, because round 0 still failed. It had two definitions of silence. A slow validator that sent a message while it was still committing the parent counted as responsive, which removed the extension, and as silent, which ended the round. Both now use `computeSilenceTime`. Our guesses that the growth was lost between heights, or waited for smaller blocks, were wrong.

**Cost.** Timeouts reach their maximum of 20 s after 9 failed leaderless rounds instead of 40.

**Test.** `TestTimeoutsAdaptToTheDiskOfANeededValidator/2.3s` requires that round 0 commits every block of a minute.
