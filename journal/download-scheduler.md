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
