# A restart does less work, and joins the first live block

## Problem

On the fleet, a validator that had been down for 15 s at 10,000 tx/s first voted after 6.3 s at the median, and the slowest after 10.3 s. The target is 5 s.

## Method

Three validators and a client each had a virtual machine with 2 AMD EPYC cores, 10 million accounts and 10,000 tx/s. Validator 0 has a seventh of the power, and is killed five times for 13 s. Each row is one run that passed the checker, of a build with a CPU profiler and an event trace added.

The first layout delayed validator 0's packets by 100 ms, and gave 6.3 to 8.2 s. It was unlike the fleet in two ways. Every download crossed a long link, and the other two committed before any late vote could exist. In the layout below, one of the other two has a delay of 130 ms instead.

| Change, each on top of the previous | First vote, s | Median | CPU seconds, median | Resident MB, median |
|---|---|---|---|---|
| None | 4.6 to 6.0 | 4.9 | 7.7 | 777 |
| Early checkpoints; warm-up after 4 s | 3.3 to 5.4 | 4.6 | 5.7 | 552 |
| Ranges of 60,000 transactions | 3.5 to 5.1 | 4.4 | 5.0 | 613 |
| Ranges of 30,000; warm-up after 8 s; sized index buckets; 64 early shards for each peer | 3.1 to 3.8 | 3.4 | 4.2 | 493 |
| Shards from 8 heights behind instead of 4 | 2.7 to 3.4 | 3.1 | 4.2 | 521 |

In the second row, the delay was missing during the first restart. The four changes of the fourth row were not measured apart.

## Where the time went

| Stage | Before | After |
|---|---|---|
| Launch and opening the block log | 0.1 s | 0.1 s |
| Replay, beside the rebuild of the transaction index | 7 to 19 blocks in 1.2 to 2.4 s; once none | 0 to 3 blocks in up to 0.7 s |
| Sessions and first statuses | 4 round trips | The same |
| Downloading and executing 15 blocks | About 2 s | 1.3 to 2.3 s |
| From the network's height to a precommit | 0.3 to 2.4 s | Up to 0.9 s |

The restart handshake adds nothing, because its replies arrive during the download. The fleet also makes 447 TLS handshakes, about 0.6 CPU seconds, which these runs lack.

**Replay.** A small state has about 3,700 branches, so a checkpoint (now called a savepoint) costs about 0.1 CPU seconds, and a replayed block as much. One now starts about every five busy blocks. It is never urgent, and no commit waits for it. The other two validators used 0.31 and 0.32 cores before, and 0.28 to 0.33 in the later runs.

**Warm-up.** It pauses while the process is busy, but a catch-up waits briefly all the time. It took 1.3 of the first 6.6 CPU seconds. A fixed delay needs no signal from consensus.

**The first live block** was the surprise: the node was current, idle and still missed it. Relays send shards only to a validator that is nearly current, and four heights take 0.4 s where a block's shards take a second. The bound of 24 early messages for each peer dropped more of them. A pull starts only after 250 ms, too late for the vote.

## Ranges

Up to 32 downloaded blocks are executed on one overlay and hashed once. [catch-up-speed](catch-up-speed.md) had rejected that, because a divergence must be reported at its height. A range therefore writes nothing until its last state root matches, and after any error its blocks run singly. Every other header field, replay protection and conservation are checked for each block. A range ends at a transition and at the operator's checkpoint.

| Option | Assessment |
|---|---|
| A head whose state lags behind it | Every reader of the state would need to know. Not built. |
| The replica jumps over the heights | Each component would need a second way to begin a height. Not built. |
| Commit the range, then report each height in turn (chosen) | One new effect, and crash replay shares the code. |

Counting transactions did not bound a range's memory. 30,000 settlements of 16 legs name up to 960,000 balances, an estimated 1.5 GB, and crash replay would have built the same range again. A range now takes a reservation from the [execution budget](memory-budget.md#executions-had-no-bound), and ends before the block whose keys might exceed it. The rest of that download is executed singly. The effect on the speed of catch-up was not measured.

We expected ranges to halve the catch-up, and they saved about 15% of it. The leaves dominate, and two blocks share few of them. A range also pins its leaves, so 60,000 transactions touched 130 MB more. Reading a leaf again costs 3.5 µs here, and a new frame 14 µs.

## On the fleet

The gain was much smaller there. These are single runs of `restarts`, in which 15 validators are down for 13 s:

| Build | After 13 s down: median; slowest | After an immediate restart |
|---|---|---|
| b346422, on other machines, with 49 down for 15 s | 6.3; 10.3 s | 2.2; 5.1 s |
| b116cee, with all of the above | 5.9; 9.8 s | 3.3; 7.3 s |
| A later build with the profiler | 5.1; 8.1 s | 3.2; 5.1 s, of 8 |
| baa0ba5, with the three changes below | 4.3; 6.3 s | 3.2; 3.3 s, of 8 |

The last two rows had only 8 immediate restarts instead of 150, so compare them only with each other. Seven of the 15 still miss 5 s.

The small layout lacked the largest cost. For two seconds after its listener opened, a node got less than one core, and executed one block. Session set-up took the rest, partly in the kernel and in the test network's tunnels. A third of its TLS time was for inbound handshakes, because every peer redialed it twice a second. Three changes followed:

- With 32 or more peers, a stopped one is redialed every 2 s, and its own ClientHello postpones that.
- A cached page is read without a read-ahead hint, in 1.4 instead of 2.4 µs.
- The fixed delay of the warm-up was a mistake after an immediate restart, when the old process's memory is still cheap to touch. The warm-up now runs at once until its steps become slow.

One connection for each session would remove two thirds of the handshakes. We did not try it at this size, because votes would wait behind shards.

## What remains

Of the 4 CPU seconds in the small layout, about 1.5 are the first touch of 500 MB, and 0.7 read and verify leaves. The rest is ordinary execution. A machine that is half as fast will still miss 5 s. Only memory that survives the process would change that, and [memory-first-touch](memory-first-touch.md) has the reasons against it.
