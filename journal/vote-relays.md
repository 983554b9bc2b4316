# Making a height cheap

## Problem

On the reference fleet, each added height cost a validator 130 to 170 ms of CPU time, so short blocks were unaffordable. Each packet costs there about 0.2 ms, whatever its size.

These are the messages that the mean one of 150 validators sends, and so receives, for one height. They are counted in the simulator at 3,000 tx/s and 100 ms blocks, of which about 3.8 commit in a second (`faulttail -rate 3000 -discount 50 -fault none -block-interval 100ms -outage 3s -load 3s -timeline`, one seed).

| Kind | Direct votes | Sampled collectors | Regional collectors |
|---|---|---|---|
| Votes | 298 | 1 | 1 |
| Bundles to, between and from collectors | | 6, 13, 9 | 4, 5, 7 |
| Outline and proposal | 2 | 2 | 2 |
| Shards, or the lanes' batches and their acknowledgements | 30 | 30 | 30 |
| Statuses, offers, intents, hellos, copies of proposals | Under 1 | Under 1 | Under 1 |
| Heartbeats, 135 a second at any interval | | 36 | 36 |
| **Modeled cores** | **0.68** | **0.27** | **0.25** |

Votes were the only message from every validator to every other at each height. No commit is announced between validators, offers are sent on change, and acknowledgements rode on the prevotes. The simulator has no pings: the transport sends them on links that are silent for 1.5 s, which votes and heartbeats both prevent.

## Design

| Question | Chosen | Rejected |
|---|---|---|
| When | From 200 recipients a second and 32 validators | Always: it adds 10 ms at 1 s blocks, for little CPU time |
| What | In a set of up to 200, only the votes of round 0 | Everything, as in a large set: the 5 s bound, the round change and routing would depend on collectors |
| Who | Two live members of each region, by each node's own view | A list from the height alone: with a third down, 45% of the heights would have a region without a collector (calculated) |
| Without regions | The sampled collectors, of which a validator uses the two nearest | Groups by index: three wide-area hops instead of one. Release 5 also needs the sampled list above 200 validators |
| Delivery | A quorum at once, and other votes within 100 ms | Every 4 ms: 30 packets each time would saturate a collector (calculated). Only certificates: liveness, evidence and late voters need every vote |
| Freshness | A direct heartbeat that acknowledges the last received vote | Signed acknowledgements: 150 more signatures a height. An echoed nonce: its proof is a second older. No heartbeat: the pings cost about as much, and routing could not find missing links |

## Each step alone

**Regional collectors on real processes.** 60 validators in five emulated regions on 32 cores with AVX-512, 50 tx/s, lanes, `GOMAXPROCS=3`, at `8f7f126e`. Each run had 8 s of 1 s blocks and then 10 s of 100 ms blocks. The builds differed only in `maxDirectRate`, and ran alternately. A height's cost is the difference in cores over the difference in blocks a second.

| | Direct | Collectors |
|---|---|---|
| CPU ms for a height | 22.1, 19.9, 24.2 | 11.8, 10.3, 11.1 |
| Cores at 100 ms | 0.191, 0.163, 0.182 | 0.141, 0.133, 0.138 |
| Median ms from the prevote to the commit certificate | 150, 149, 150 | 157, 160, 161 |
| p99 of a receipt at 100 ms | 548, 576, 561 | 585, 566, 566 |

So at this size collectors add 7 to 11 ms, more than the few that were the aim. Four of them are the added hops within a region, at the emulated round trip of 2 ms. An earlier benchmark with 90 validators is void: the host withheld up to 770 s of CPU time from a run, and three of six timed out. Its only finished run with collectors was the slowest, with two failed rounds. **150 real machines have not been measured.**

**In the simulator with 150 validators**, nearly idle and on two seeds, where sending to all takes longer:

| | Cores | Outline to commit, ms |
|---|---|---|
| Direct | 0.60, 0.61 | 211, 215 |
| Collectors that share within 4.5 ms | 0.122, 0.119 | 207, 210 |
| Within 2.3 ms | 0.125, 0.122 | 208, 211 |
| Within 0.9 ms | 0.127, 0.125 | 208, 212 |

That is about 31 ms for a height instead of 155, heartbeats included. A shorter delay gains nothing, because a complete region is shared at once. The model charges 8 µs for a batched signature; without AVX-512 the 300 of a height take about 5 ms more.

**Large sets** have the new timing too. With 300 validators, 1 s blocks and one seed, the p99 was 1.49 s before, and is 1.45 s with sampled or regional collectors. The slowest receipt with a third paused went from 2.14 s to 2.12 and 2.06. They use sampled collectors, because regional ones [kept 1,000 validators from committing a block](release-6-fleet.md#1000-validators).

**Faults**, with 75 validators, 100 ms blocks and segments, at `79022b46`. These are the slowest receipts of six seeds, in seconds.

| A third is | Direct | Collectors |
|---|---|---|
| Killed | 0.89 to 1.70 | 0.90 to 1.36 |
| Paused | 1.47 to 2.06 | 1.60 to 1.96 |
| Killed, and a tenth of the links cut | 2.32 to 2.71 | 2.14 to 2.80 |

240 random schedules with `soak --relays --first-seed 100` had no violation, and a longest gap of 3.7 s. With lanes and the measured timeout, at `7480ca1a`, the slowest receipt was 0.95 to 1.28 s with a third killed, and 1.66 to 2.11 s with a third paused. 120 further schedules had no violation. One real run of 35 validators had no missed vote and no late power.

## What went wrong

- **A proposal intent counted as its sender's vote**, as in a large set, so that faulty collectors could not hide a proposer. A validator that had missed its vote then sent an intent, and later judged itself absent while the others waited for it. The next proposer now sends its prevote directly instead. Large sets keep the old rule up to version 5, and their next proposer sends its prevote to every collector: without that, two faulty ones failed a round of version 6 on six of eight seeds.
- **A large set waited for a quorum of complaints without limit.** Validators that had restarted chose other collectors than the rest, no node saw that quorum, and one of 260 random schedules halted. At the end of a round's budget, a large set now times out without it.
- **Ignoring the sender of an invalid bundle** also hid its own votes, and failed its turns. It may now pass on its own statements.
- **An exact quorum probed every validator**, because a heartbeat's acknowledgement is up to 1.1 s older than a prevote's. The probe now comes 500 ms later.

## What remains

- The profile of a nearly idle node is flat, so nothing else was changed. With 35 validators, the Go scheduler has 17%, `Replica.Advance` 15%, sockets 15%, bundles 8% and fsync calls 3%. Of the 0.09 core that a node uses at 1 s blocks and 50 tx/s, a height explains only 0.01 to 0.02.
- A height has 3.5 fsyncs: the body, two votes and the block. The body's could run beside the prevote's, which would save one in latency.
- A collector sends its group about 200 kB for each certificate. By calculation that takes 16 ms at 100 Mbit/s, and it was not measured.
- Collectors serve only the current height and its parent. Overlapping heights need a third `Exchange`. The heartbeat already acknowledges nothing while the signing record is ahead of the head.
- A large set still signs an acknowledgement at every height.
