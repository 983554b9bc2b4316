# Where the time between submission and receipt goes

## Problem

The main job's p99 was 1.39 s against a goal of 1.35 s, and stage histograms could not say what was removable. A temporary build logged every message and task of each validator with its wall time.

All runs below have five validators of 2 cores, one in each region, on shared AMD EPYC machines with the reference round trips. Their quorum needs four regions, like the fleet's. Each figure is one run that passed the checker.

## One height at 10,000 tx/s

Medians in ms from the cutoff, with a million accounts and a client in each region:

| Event | At 7795dbb | With the first two changes below |
|---|---|---|
| The last batch leaves its node | -77 | -67 |
| It reaches the proposer | -1 | -1 |
| The last shards, the outline and the proposal leave | 2; 9; 17 | 3; 9; 21 |
| A validator has the proposal | 85 | 84 |
| It has the last segment | 129 | 86 |
| It has verified, executed, synced and prevoted | 149 | 114 |
| It has the certificate | 270 | 251 |
| p50 and p99 of the whole latency | 855; 1,366 | 829; 1,349 |

A vote's fsync takes under 1 ms, and cutoffs drift by 1.5 ms per height. At 2,000 tx/s on one stream, the SDK's batching and admission add about 8 ms. The first receipt is verified 6 ms after the certificate, and the last about 9 ms later. We had suspected the forwarding margin, the fsyncs and the client. None has more than a few milliseconds to give.

## Changes

**The last segment goes whole to every validator of a small set.** Such a set has no relay near the proposer. With 250 ms blocks at 3,000 tx/s, p99 fell from 665 to 601 ms. The relays still pass it on, which covers a cut link and costs bandwidth: a simulated flood's p99 rose from 1.62 to 1.69 s with all three changes. The upload is therefore limited to 640 KiB.

**A proposer checks only what early execution has not, and a commit frees the decoded instructions.** At 40,000 tx/s on 10 million accounts, planning fell from 14 to 6 ms, and the collector's marking from 2.5 to 1.8% of the CPU time. The p99 went from 1,771 to 1,684 ms, which is within the spread.

**A large block is streamed at every flush, and executed from its start.** One run alternated four variants by height, with about 20 blocks each. The table has the mean time of the decision relative to the first row.

| Variant | 10,000 tx/s | 45,000 tx/s | Early parts at 45,000 |
|---|---|---|---|
| Neither | 0 | 0 | 3.4 |
| Four times the lead time of execution | +2 ms | +15 ms | 2.8 |
| A segment whenever 5,000 units wait | -1 ms | -29 ms | 3.7 |
| Both | -1 ms | -63 ms | 4.6 |

Each part costs about 0.55 µs per transfer of its block (`benchmarks/execution`, 60,000 transfers), so the lead time grows only where execution takes over 75 ms. A saturated node merges parts by itself: the fleet's slow machines had three per block, and its fast ones five or six.

## Rejected

| Option | Reason |
|---|---|
| More relays in the proposer's region, for 150 validators | A model of the propagation delays gains 3 to 7 ms of p99 for 33 to 42% more messages |
| A last wave shorter than 90 ms | Proposers of releases 3 and 4 stream 75 ms before the cutoff, and would miss the wave before it |
| Saving the body before the header is known | 4 ms at 10,000 tx/s, for a second fsync and a file that is written in two steps |

## Why the main job misses 1.35 s

That model gives a p99 of 1.27 s for 150 validators that compute in no time. Release 5 alone has 1.31 s at 3,000 tx/s.

The two bursts hold 53% of the transfers, and [the plot](upgrade-of-release-5.png) shows that they raise p50 as much as p99. The cause is thus work in every block, not failover. For nearly all of both bursts, a quorum needs validators of release 3 or 4, which execute the whole block after the cutoff and read only uncompressed segments. Neither release 5 nor the client can change that.

A rolling upgrade of the five validators within 80 s had a p99 of 1,572 ms before these changes and 1,546 ms after, which is within the spread.
