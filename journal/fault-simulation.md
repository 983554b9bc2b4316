# Simulating the fleet's latency under faults

## Problem

On the reference fleet, pausing 49 of 150 validators at 10,000 tx/s gave receipts of 11.9 s. The simulator showed nothing like it, because CPU time and fsync were free there, and each fleet run takes 155 machines.

## Options

| Need | Rejected | Chosen |
|---|---|---|
| 10,000 tx/s on 150 replicas in one process | Real transactions: about 18 GB of logs for 30 s, by calculation. A weight that the product reads: a switch in every limit | A source overlay divides the named constants by 20. A test checks that each still exists |
| 45,000 vote checks per block | A hook in `protocol` that skips them | The overlay lets the replicas share the results. A bad signature still fails |
| The size of each task | A count in every effect | The simulator infers it from outlines and commits. Only verification names its transactions, for the cache |
| A slow disk | A delay per task | The in-memory disk counts its syncs. One on the event loop blocks that loop, as in the node |

## Agreement with the fleet

Release 4, with a client failover of 500 ms in the model and 2 s on the fleet:

| | Model | Fleet |
|---|---|---|
| p99 at 3,000 tx/s | 1.35 to 1.41 s | 1.36 s |
| Messages per validator and second | 682 | 607 on the consensus lane |
| Cores | 0.43 | 0.57 |
| Slowest receipt at a pause of 49 | 7.3 to 9.6 s | 7.5 to 11.9 s |
| Slow members in an exact quorum | Refusals; one gap of 4.2 s | Refusals; gaps of 5.5 s |

## Mistakes

- The simulator's log segments of 32 KiB sealed at every block, which added syncs that no node has. With a disk of 300 ms, blocks took 1.85 s instead of 1.2 s. Figures for that fault from before the correction are too high.
- The model charges nothing for the replica's own computation. We found the router's cubic search only because a simulated return took minutes of real time, of which a profile gave it 72%.
- Cold memory after a restart is not modeled.
