# No block committed if a needed validator's fsync took over 2 s

**Found by** a model that tested consensus.

**Symptom.** With three of four validators online and 2.3 s per fsync on one, no block committed in 180 s.

**Cause.** A validator sends nothing during the fsync of a vote. After a fixed 2 s of silence its peers stopped counting it, and ended the round however far the timeouts had grown.

**Fix.** A node that has prevoted tolerates silence for as long as its timeouts have grown, unless the responsive validators are a quorum. The nth failed leaderless round adds n increments instead of one. The same case now commits 12 blocks in 180 s.

**Still open.** In the simulator, round 0 keeps failing at 2.3 s, so a leaderless block commits every 12 s where a full one could every 7 s. The growth does not seem to carry over to the next height. Growing by half after each slow height did not help. An untested guess is that `WasHeightSlow` waits for the blocks to shrink.

**Cost.** Timeouts reach their maximum of 20 s after 9 failed leaderless rounds instead of 40.

**Test.** `TestTimeoutsAdaptToTheDiskOfANeededValidator/2.3s` requires blocks, and marks the open part as expected to fail.
