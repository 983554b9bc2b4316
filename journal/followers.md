# Followers download on notification and relay toward the peer that leads

## Problem

Followers must scale reads without loading validators, so they chain. Reading the first implementation for a chain of three showed two defects, both from treating all current peers alike:

- A middle follower rotated its submissions over every peer at its own height, including the follower behind it, which could only send them back. They then waited for a retry.
- A restarted follower counted as current after one handshake, even with a follower that was disconnected together with it.

## Options for finding the way to the validators

1. Configure which peers are upstream. Every operator must get it right, and a former validator has no such entry.
2. Announce a hop count. This needs a message kind and the loop handling of distance-vector routing.
3. Relay to the peers that announced the head before this node committed it (chosen). Blocks come from validators, so this relation points toward them. It needs one integer per peer and follows a failure within a block.

A follower is now current only after it has committed a block in this process.

## Latency

`BenchmarkFollowerLatency`, one run on loopback: 4 validators, a chain of 3 followers, 1 s blocks, 3,000 transfers a second, 8 shared cores at a load average of 32.

| Submitted to | p50 | p99 |
|---|---|---|
| Validator | 658 ms | 1,177 ms |
| 1 hop | 730 ms | 1,261 ms |
| 2 hops | 817 ms | 1,382 ms |
| 3 hops | 872 ms | 1,458 ms |

We did not measure the version with the relay defect. Pushing blocks instead of announcing them would save one round trip per hop, but a follower with two seeds would receive each block twice. We did not build it: a follower normally runs beside its seed.
