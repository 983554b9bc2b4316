# The test network runner

The same trace, scenario and checker must serve one machine and a fleet. An 8-minute run has 2.3 million history lines of about 290 bytes, so neither histories nor chains can be collected. Timings below are from single runs on 8 cores at a load average of 15 to 35. The rejected options were reasoned about, not built.

## One path for a machine and a fleet

Every machine produces a summary, and one merge judges the summaries. A local run is a merge of one summary. A separate fleet checker would run only where debugging is most expensive; this way every local test exercises the merge.

## Where the ledger model runs

| Option | Cost |
|---|---|
| On a validator machine, during the run | Takes CPU from a validator that is being measured. |
| On a validator machine, afterwards | The fleet is idle during a replay of the whole chain. |
| On a client machine, from the verified block stream | Chosen. The client exited 3 s after a trace of 285,000 lines. It competes with the load generator, whose delay is reported as `lateness_ms`. |

Two validators' whole states are then compared with the model. That scan is now the largest part of the end of a run: 11 s with the stop, for 10 million accounts.

## Genesis

Deriving 10 million keys and sorting the balances took 173 CPU seconds, so account keys do not depend on the seed and the file is cached. The state root does depend on the seed, through the validator keys. Computing it took 5.6 s and importing the state 12 s. The import returns the root, so a validator machine imports first and skips the separate pass.

## When validators may stop

A fixed delay after the trace must cover the slowest case, 30 s of draining plus the block stream, in every run. A marker transaction fails exactly when the network has halted. The runners instead form a barrier over TCP, in which an unreachable machine counts as finished. All had passed it 1.7 s after the trace.

## Partitions

Packet filters need root, and cannot tell validators apart on loopback. A proxy can, by the TLS server name. Discarding bytes in a proxy is not what a dropped packet does: TCP would retransmit it, whereas a gap corrupts the TLS stream and forces a clean reconnection, which hides bugs with late messages. The proxy therefore holds data and closure, and delivers both after the heal.

## Ports

A port from `:0` is in the ephemeral range, where any outgoing connection can take it while its validator restarts. Blocks of ports are taken outside that range, and a listening socket on a block's first port is the lock, which the kernel releases however the runner ends.

## What failed

The first convergence check took its target height from the latest statuses. After a restart of all validators none had answered yet, the target was 0, and the check passed without a new block. An end-to-end test of `devnet up` found it. The target is now taken once every running validator has answered.
