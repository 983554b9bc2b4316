# Few payments settled while the load exceeded a needed validator's link

**Found by** a model that tested consensus, on separate processes.

**Symptom.** Three of four validators were online, one received at 1 Mbit/s, and clients offered 1,000 tx/s. Receipts nearly stopped, and nodes still admitted most payments. In the simulator with five of seven validators, gaps reached 11 s.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| The slow validator's own blocks commit fast, which raised every node's capacity. The batches for its turns also filled its link | It pauses its offer once the quorum has waited for its shards in the blocks of over a third of the power within 30 heights |
| It repeated an unanswered probe every 500 ms, and each reply was a whole segment | After one retry, each holder gets one probe in 5 s for a proposal. On a slow link the first waits 1.5 s |
| `HasBareQuorum` was false for three of four and four of five, so the next block streamed while the round waited | A quorum is also bare if some power is missing and no voter can be spared |
| The filter blamed failures on faulty proposers, and kept a capacity above 50,000 | If its own block fails after half of the power has prevoted, a proposer restarts at a third of that size. Its blocks until the next commit can be as small as 125 units |
| Failed heights raised the timeouts, so larger and slower blocks committed | A validator with a slow link waits for shards at most 0.5 s longer than without raised timeouts |
| The admission limit assumed blocks of 12,000 units | Under lasting overload it assumes at most twice the capacity |

**Result.** One run each on real processes, on a shared machine. The first 15 s after the fault are omitted.

| Build | Receipts in 15 s | Longest gap |
|---|---|---|
| Before, 45 s | 509 to 2,716 | 4.2 s |
| After, 165 s | 3,766 to 7,703 | 4.0 s |

The simulator settles about 600 tx/s at 1 Mbit/s, 200 at 0.5 and 70 at 0.25, with gaps below 4 s.

**Cost.** A paused validator proposes again up to 60 heights after its link recovers, and repairs a lost shard later until then. With three of four validators online, the rules for a bare quorum now apply: no reports of late blocks, and a sixth of the rate for serving catch-up. A node refuses sooner while its capacity is too low: on one of four seeds with a slow disk, 22,869 payments instead of 9,722, measured on a prototype.

**Tests.** `TestNetworkCommitsWhatASlowLinkCarries` and `TestQuorumWithoutASpareVoterIsBare` fail without the fixes. `TestVerySlowLinkKeepsTheGapBound` fails with all but the bound on timeouts and the blocks of 125 units. `TestSettlementContinuesWhenALinkBecomesVerySlow` and `TestSlowLinkIsRecognizedInALargeSet` are expected to fail.

**What failed.** The pause alone stopped all payments at 0.5 Mbit/s: timeouts grew until each height counted as an outage, which lifts the block limit. Extending the threshold of an outage gave gaps of 15 s. Resetting the filter, clamping durations to its range, and stopping growth after a slow block each left gaps of 9 to 10 s there. Without the one retry of a probe, a ring of seven missed its latency limit.

**What remains.** Usually one to three heights fail before the link is recognized, and more below 1 Mbit/s, where settlement pauses for up to 40 s. `TestBurstOverASlowLinkCausesNoEmptyBlock` is still expected to fail. In a set of about 75 or more equal validators, too few propose within 30 heights for a slow link to be recognized.
