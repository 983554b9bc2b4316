# One scheduler selects the peers for blocks, chunks and records

## Problem

Block catch-up and snapshots each scored peers and repeated requests, with different rules. A fix reached only one of them. Snapshots had learned to survive a [slow link](snapshot-synchronization.md#slow-links), while catch-up still asked again for every block that took longer than 8 MiB/s allows. The snapshot policy also read the clock inside goroutines, so only whole transfers could test it.

## Options

| Option | Assessment |
|---|---|
| Catch-up's rule for both: a deadline for each request | Divides a slow link between copies of the same data. Rejected for the reason that snapshots left it. |
| The snapshots' rule for both: hedge only to a peer that is much faster, and declare a loss only on an idle link (chosen) | Needs only two durations per caller. A busy node and one with buffered blocks pass longer ones. |
| A fixed suspension after a failure, as snapshots had | Once every peer has failed, the one that refuses fastest wins. Catch-up's failure count stays, and now decays with time instead of heights. |

## What the first simulation showed

`TestSimulatedDownloads` fetches 200 items through a window of 16 in simulated time. With three peers that lose 5% of the requests, the snapshots' rule took 43 and 62 s on two seeds, against 2 s without loss. A lost request aged, so its peer looked slow. Once each peer had lost one, nothing was hedged until the idle timeout.

Peers answer in order, so a reply to a later request proves that an earlier one is lost, and its age no longer counts. The same seeds then took 11 and 12 s with the same number of requests. On a link of 2 s per item, no request is repeated.

## Simulating whole snapshots

The snapshot client waits for replies in goroutines, and so does not run in the network simulator. `TestSimulatedSnapshots` runs it in simulated time instead, against a growing chain, with lost and reordered messages, restarts of the sources and power losses. A seed does not fix the order of the goroutines.

Writing it showed that the node never told its snapshot server about a commit. A leased state was retained only if a query happened to arrive while it was the head.

## The request window

On a real link of 4 Mbit/s, a snapshot's sessions kept resetting. We ran four validators in network namespaces, with the receiver behind a router's `tbf` queue. A TCP proxy would acknowledge the data itself and hide the retransmissions.

With a queue of 256 KiB nothing failed. With 4 MiB and large packets, three sources filled it with 8 s of the 32 requested chunks. Every connection's pings and acknowledgments waited behind them, both ends closed the sessions, and the partial chunks were lost and requested again.

| Option | Assessment |
|---|---|
| Count input on any lane as liveness | Our first guess. The sender and the peers that send no chunk would still see silence, and the kernel also timed connections out. Not built. |
| Longer session timeouts | Slows the detection of every dead peer. Not built. |
| Clamp the sync lane's TCP receive window | Would cover replay and any chunk size, but depends on the kernel and changes every validator's sockets. Not built. |
| Await only as many replies as arrived in the last 2 s, and at least one (chosen) | Changes only the receiver. Hedged requests are exempt, so a stalled peer cannot block the window. Requests after a reset are not exempt, or they would fill the queue again. |

Progress through 49 MB and lost sessions, one run each, with BBR, no added delay and no client load:

| Mbit/s | Queue | MTU | Before | After |
|---|---|---|---|---|
| 4 | 4 MiB | 60,000 | 31% in 60 s, 4 lost | 53%, none; complete in 99 s in another run |
| 4 | 256 KiB | 1,500 | 103 s, none | 103 s, none |
| 8 | 16 MiB | 60,000 | 88% in 60 s, 3 lost | Complete, none |
| 2 | 4 MiB | 60,000 | 16% in 90 s, 7 lost | 31%, 1 lost |
| 1 | 256 KiB | 1,500 | 9% in 90 s, none | 13%, none |
| 200, then 4 after 12 MB | 4 MiB | 60,000 | 69% in 80 s, 9 lost in 90 s | 87 s, 5 lost |
| 200, then 4 after 12 MB | 4 MiB | 1,500 | 84% in 90 s, 1 lost | 82 s, 1 lost |

Requests that precede a drop of the rate cannot be withdrawn, so those sessions still reset. `TestSnapshotKeepsItsSessionsWhenTheLinkSlowsDown` is expected to fail: after a drop from 200 to 2 Mbit/s, its simulated link queues 16 to 20 s of chunks, and a session closes after 8 s of silence. At 1 Gbit/s, 343 MB took 2.80 to 2.81 s before and 2.81 to 2.82 s after, in three runs each. Beside ten other experiments, 49 MB took 0.6 to 1.2 s before and 0.8 to 2.0 s after. The window needs six round trips to reach 32.

A period of 1 s did as well at 4 to 20 Mbit/s. We chose 2 s because the window grows only while a reply takes less than the period, and a new connection needs about seven round trips for a chunk, which is 1.4 s at 200 ms. Catch-up does not use the window, because those round trips would delay every restart.
