# A skipped round still cost an fsync and a message delay

**Found by** the soak, in seed 822001827.

**Symptom.** Links failed twice within one height, in a bare quorum with slow disks. The next block committed after 5.03 s.

**Cause.** Round 0 failed after half of the power had prevoted, which leaves no time for round 1. Skipping round 1 took a second exchange of timeouts, each with its fsync and over relayed paths: 0.75 s that the budget did not count.

**Fix.** A timeout counts for all earlier rounds. A validator that would skip the next round therefore signs the timeout of that round at once. Earlier releases join such timeouts like any others, and the Spin models have the new step.

| Added latency, with 150 ms per fsync on all seven online validators of ten | Gap before | Gap after |
|---|---|---|
| None | 4.37 s | 4.17 s |
| 100 ms | 4.81 s | 4.46 s |
| 150 ms | Over 5 s | 4.62 s |

**What failed on the way.** The seed passed once an unrelated change had shifted its schedule. Scripted cuts of links did not fail round 0, because routing and copies of votes repaired them. The test loses those copies too.

**Limit.** The path to the leaderless block still has four message delays, so longer paths and slower disks exceed the bound at some point.

**Tests.** `TestRepeatedLinkFailureWithSlowDisksKeepsTheGapBound` and `TestSkippedRoundGetsNoOtherVote`.
