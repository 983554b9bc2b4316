# The transport at 500 validators

## Problem

The first run of 500 validators on 150 two-core machines never committed height 1. Every machine was at 100% CPU, half of it in the kernel and the network tunnel, and the logs showed handshake timeouts and more than ten rounds. No profile was taken, so the causes below come from reading the code and from the cost of a small message there, 250-300 µs.

A machine with four validators holds 2,000 sessions, or 6,000 TLS connections. Its votes alone, 4,000 a block, cost 1.1 core-seconds. The transport's timers were chosen for 149 sessions, and each added work when the machine was late:

| Trigger | Work | Size on that machine |
|---|---|---|
| A dial is unauthenticated after 0.5 s | Another dial; the limit counted only authenticated ones | Up to 2,560 dials a second, of 3 connections each |
| No vote for 1.5 s | Ping and pong | 1,300-2,700 messages a second, 0.4-0.7 core |
| No input for 2.5 s | A replacement session | 6,000 handshakes |
| A late TCP acknowledgement | Retransmission without backoff | Every connection with a vote in flight |

## Options

| Option | Result |
|---|---|
| Slow all timers in proportion to the number of peers | Chosen. The total rate of pings and dials stays that of a small network, and nothing changes below 240 peers. |
| Slow the timers when the process is overloaded | Already there, and insufficient: it sees the process's run queue, not the tunnel's or the peer's. |
| Longer timers at every size | Not built: a healed partition must commit within 5 s at 150 validators. |
| One connection for all lanes | Not built: a third of the handshakes, but shards would delay votes. |
| Slow the address exchange | Not needed: it sends at most 4 requests a second for each node, at any size. |

At 500 validators a tick lasts 1 s instead of 250 ms. A node starts dials only up to 40 handshakes in progress, but at least 8 a tick, and TCP keeps its exponential backoff.

## Cost

At that size a silent peer stays connected for 32 s instead of 8 s; proposer selection does not wait for that, because it requires recent votes. A restarted validator is dialed within 2 s instead of 0.5 s. After a long partition, reconnecting to hundreds of peers takes an estimated 10-20 s, so the 5 s recovery bound is not expected to hold from 240 validators on.

## Result

With these timers, and the replica's resends and timeouts scaled too, 500 validators of 30 operators upgraded twice at 1,000 tx/s with 2 s blocks: no violation, no failed round, p99 2.52 s. That run used 49 machines of 8 cores in one region, not the 150 of 2 cores on which the first attempt never committed a block, so it does not show which change was needed.

## Direct votes once the probes are gone

In the [fault simulation](fault-simulation.md), with 1 s blocks, 3,000 tx/s and one seed each, 150 validators send 397 messages a second. 400 validators send about 870, use 0.57 of their two cores at 13 µs a transaction, and have a p99 of 1.49 s. Extrapolated, 1,000 would need about 1.2 cores. The simulator cannot check that: it had taken 22 GB and nine minutes before their sessions were open.

Collectors, which gather votes and return a certificate, were not built. Direct votes now do three more jobs, and each needs a replacement first:

| Job | Why a certificate does not do it |
|---|---|
| Proof that a node is current | The acknowledgements are unsigned, so a collector cannot carry them. A probe every 2.75 s would cost as many messages as the votes did |
| Who may propose and relay | A certificate names only the fastest two thirds, and differs between collectors |
| Detection of missing links | Every link would be silent |

Collecting only the precommits keeps all three and halves the votes. It is the first step to try.
