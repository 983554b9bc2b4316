# Timeouts grew and shrank too slowly

**Found by** a model that tested consensus. The slow decay was a documented limit.

**Symptom.** With 1 s per fsync on a needed validator, every block took 7.2 s where 3 s is possible. After a period of very slow rounds, one failed round could exceed the 5 s bound for up to 40 blocks.

**Cause.** The slow prevote completed a certificate just after round 0, and the leaderless round committed that block. A height counted as slow only if its header named no proposer. The first increment also had no effect, because the extension for slow voters replaced it. And each height moved the timeouts by only 500 ms, in either direction.

**Fix.** The round of the commit decides whether a height was slow, and the two extensions add up. From a slow height on, the extension is twice the time by which the last decision exceeded 800 ms. One fast block therefore removes it.

**What failed on the way.** With an extension that just covered the last round, one height in six still took 7 to 11 s. A height that starts a block file takes five fsyncs instead of three, and the simulator's files are small. Measuring only the leaderless round, which takes two, left the same failure at 1.5 s.

**Limits.** A node learns the extension from a failed height, so the first heights after the slowdown, or after a needed validator's restart, still take two to three times as long. The first height after a slow period has the long timeouts, because nothing shows yet that the period is over.

**Cost.** After slow heights, a round that half of the power has prevoted lasts up to 800 ms longer.

**Tests.** `TestTimeoutsAdaptToTheDiskOfANeededValidator` and `TestLostPrevotesAfterSlowHeightsKeepTheBound`.
