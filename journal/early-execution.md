# Executing before the block is known

Execution and state hashing lay between the cutoff and the prevote, although most of a block's segments had arrived long before. `Chain.ExecuteAhead` now executes and stages them, and `Execute` reuses the longest executed prefix with which the real block starts. The prefix is a cache. A different parent, a different transaction or a block time that changes a result discards it.

## Effect

    go run ./benchmarks/execution -directory DIRECTORY -transfers 10000 -segments 10 -late 1

The last tenth of each block arrives at the cutoff. The method is that of [batched execution](batched-execution.md), with two or three runs.

| Transfers | Cores | After the cutoff, whole block | After the cutoff, last tenth |
|---|---|---|---|
| 3,000 | 2 | 18 ms | 4.4 ms |
| 10,000 | 2 | 50 ms | 11 ms |
| 80,000 | 2 | 236 ms | 65 ms |
| 60,000 | 8 | 106 ms | 28 ms |

## Each part has a price

Every part copies and hashes the upper trie again. Five equal parts cost 50 to 60% more CPU than one, and two parts 5 to 10%. Execution therefore does not start with the first segment. It starts half of the parent's execution time before the cutoff, with everything that has arrived by then. [Large blocks later got more](latency-timeline.md#changes).

About 2 µs per transfer went to reading from disk the leaves that an earlier part had changed, because the cache holds only committed leaves. A staged view now rebuilds them from the cached leaf and an index of the changes.

## Overlapping heights

Offered 60,000 tx/s, the reference fleet committed 41,500. Each height ran in series: about 200 ms for the parent's commit, 700 ms for execution and 340 ms for votes. Execution of the next height now starts on the executed parent, while that collects votes and commits. The work is discarded if another block wins.

A local network has no delay, and the machine was too loaded for a comparison of CPU-bound runs. Both builds therefore slept in those proportions: 100 µs per executed transaction, 30 µs per committed one, and 150 ms per vote. Each cell is one run of 35 s with four validators. It shows the effect on the schedule, and not on a node whose cores are saturated.

| Offered | In series | Overlapped |
|---|---|---|
| 6,500 tx/s | p99 2.9 s | p99 1.6 s |
| 8,000 tx/s | 15% refused | p99 2.0 s |
| 9,000 tx/s | 24% refused | p99 3.2 s |

## What flow control sees

Flow control limits a block by how long the last ones took to execute. That duration no longer exists as one measurement. These are failures in 30 seeds of two simulator tests, for each way to estimate it:

| Estimate | Overload | Flood |
|---|---|---|
| No early execution | 12 | 3 |
| The sum of the parts | 3 | 5 |
| The fastest part, scaled to the block | 21 | 2 |
| **The same, but at least the time after the cutoff** | 8 | 4 |

The sum counts each part's fixed cost, and so shrinks blocks on a node that has time to spare. Both tests are sensitive to their seed with every estimate. [capacity-filter](capacity-filter.md) later chose the sum, less a fixed part.

A first attempt measured the parts with the wall clock inside the storage layer, which made the simulator nondeterministic. Durations that affect decisions must come from the replica's clock.
