# Pulls kept a slow link saturated

**Found by** a model that tested consensus.

**Symptom.** A needed validator received at 1 Mbit/s. After a burst of 10 s, nearly all blocks were empty for minutes, with gaps of up to 7.4 s. In the simulator, none of 6,000 payments settled in a minute.

**Cause.** The validator pulled each missing segment every 500 ms, although its link was still delivering the shards of earlier heights. Every reply queued another copy, so the backlog never drained, even with the smallest blocks. Those blocks failed too, which raised the timeouts. The first guess, that the backlog delays votes, was wrong: a round change took about 0.3 s.

**Fix.** A node does not pull from a validator whose link has delivered a shard from before the parent height within 5 s, and none of the current height since. A faulty validator can only exclude itself that way.

| Change | The simulated burst has settled at, on two seeds |
|---|---|
| Doubling the interval of pulls up to 2 s | Not by 110 s |
| No pull over a link with a backlog (chosen) | 82 and 88 s |
| Both | 72 and 74 s. Dropped, because it also delays the repair of a lost message |

**Still open.** In one run each on real processes, the longest gap was 5.7 s before this change and 5.1 s after it, and most blocks after the first minute took under 2 s. The first large block is still pulled several times, and timeouts grow while those copies drain.

**Test.** `TestBurstSettlesOverTheSlowLinkOfANeededValidator`.
