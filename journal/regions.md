# Regions, and delays in block time

## Problem

Lanes, vote relays and central proposers need to know where validators run, at the same height on every node. Short blocks also break whatever counts heights and means a duration: at 100 ms, the activation delay of seven days would be 17 hours.

## Decisions

[The specification](../docs/specification/regions-and-time.md) has the rules. These choices were argued, not measured.

| Question | Chosen | Rejected |
|---|---|---|
| Where regions live | One state entry with the regions of both known sets | A field of the validator: it changes the set's hash, which released clients verify |
| The counter of changes | The next height's count is derived | Storing it: the block that confirms version 6 can change the set, and must write what release 5 writes |
| The standby | A pure function of the state, which also avoids the two likely replacements of a dead leader | Excluding the actual proposer of round 0: nodes can disagree on it, and then on the standby |
| A tiny region | It shares its turns with the next one until two operators take part | One operator with 63 of 64 blocks |
| `activation_delay` | The same field, in seconds. At the default interval its value stays | A second field in milliseconds: a proposal that replaces all parameters would leave one of the two stale |
| The end of a suspension | A time, which becomes a height three blocks ahead | A time alone: the next two rankings must be known before their parents have one |
| Times in reports and suspensions | The parent's | The block's own: reading it discards an early execution |
| Closed proposals | The last 16 of each proposer | One entry each, which a validator could add without bound |
| Metrics for each validator | Only with a query parameter | Always: the manual promises a constant number of series |

The constants equal version 5's at 1 s. A period of 64 heights for the whole set comes from the latency model, where it costs 2 ms of p99.

## Catch-up

A validator replayed 400 s of 3,000 tx/s from one peer, with certificates of 150 validators, 1 million accounts and two cores of a busy EPYC with AVX-512. A TCP proxy added the round trip. The peer served no clients and committed nothing. The history came from `bench-rejoin -initial-version 6 -servers 1 -block-interval-ms I`.

| Blocks; round trip | Before: blocks/s | After: blocks/s | Times live speed |
|---|---|---|---|
| 100 ms; 150 ms | 51.6, 51.5; a third run gave no result | 347, 354, 322 | 5.2, then 32 to 35 |
| 100 ms; none | 242 | 394 | 24, then 39 |
| 1 s; 150 ms | 47.6 | 46.3 | 48, then 46 |

Eight requests for each round trip were the limit. The window now grows with the block rate, up to tenfold, and the server alternates between peers, so that a long queue delays nobody else. The second row is mostly the gain of executing up to 320 blocks at once in place of 32. Each block still costs an fsync, which this disk hides. A large, cold state was not measured; with 1 s blocks it replays at only 10.6 times live speed.

## Other limits that count blocks

| Limit | At 100 ms | Change |
|---|---|---|
| A savepoint every 32 blocks | Ten times as many | 320 blocks on a large state, where writes then decide. Not measured |
| Receipts of the last 16 blocks need no budget | 1.6 s, less than a failover | Also the last 16 s |
| Growth of the log over 86,400 blocks | 2.4 hours | A day |
| Searches for announcements and reservations, 12 blocks a request | 125 round trips | 12 s a request |
| A reporter's silence for 60 heights after its start, and 3 between two failures | 6 s and 0.3 s | Also 60 s and 3 s |
| The alert on a divergence within 600 blocks | One minute | Ten minutes |
| Pruning budget, timelines, statement tables, the index of IDs | Bounded in bytes or entries | None |
| 4,096 blocks in a file | Four times as many files | None: release 5 must read them |
| `sync.min_snapshot_gap` | 83 minutes, but a snapshot must still be twice as fast | None |
| The dashboard's 300 blocks; the ten that `upgrade check` replays | They cover a tenth of the time | Also five minutes; also 10 s |
| A lagging validator's pause of its offer, 30 heights | 6 to 8 s across regions | None: each height measures the lag again, and a longer pause would keep a preferred region from its turns after an outage |

## Wrong guesses

- I expected certificates to limit the replay of short blocks. It was the round trip.
- The low-space signal first lacked its row among the formats that the conservation check knows, so every validator would have refused its block. The scenario of the vectors found it.

## Open

- The simulator's fleet faults and early outlines predict proposers without regions.
- The vectors cover the conversion of parameters, proposals, suspensions and reports. A pending schedule has only a unit test.
- The checker's model follows regions, the activation delay and the activation time, but not closed proposals or suspensions.
- The share of votes has not been compared with and without vote relays.
