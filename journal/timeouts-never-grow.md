# Timeouts never grew when round 0 failed at every height

**Found by** a model that tested consensus.

**Symptom.** With 1 s per fsync on a needed validator, every block took 7.2 s where 3 s is possible.

**Cause.** The slow prevote completed a certificate just after round 0, and the leaderless round committed that block. A height counted as slow only if its header named no proposer. The first increment also had no effect, because the extension for slow voters replaced it.

**Fix.** The round of the commit decides whether a height was slow. The two extensions add up, and a slow height passes on the increments that its last round needed. The same case now has gaps of 13.9 and 8.2 s, and then 3 s. In the simulator, about one height in six still takes 7 to 11 s; the cause is unknown.

**Cost.** After slow heights, a round that half of the power has prevoted lasts up to 800 ms longer.

**Test.** `TestTimeoutsAdaptToTheDiskOfANeededValidator`.
