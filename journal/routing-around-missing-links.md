# Routing around missing links

## Problem

Release 3 sends every message only on the direct session. With three of four validators online, one cut link stopped it for as long as the cut lasted, although both ends reached the third validator. The simulator could not notice, because it counted a validator as online only with a session to every other.

The simulator now cuts single links and follows paths through third parties. Without routing, it reported a block gap above 5 s for that case, cut in one direction or both, and for seven validators in two groups with one bridge. In a ring of four, a transaction did not settle within 20 s. With asia cut from Europe, blocks continued, but some nodes stopped being current.

## Options

| Option | Result |
|---|---|
| Gossip every vote | Not built. It multiplies the messages of a complete mesh, and leaves out transactions, handshakes and offers to propose. |
| A relay rule and a signature for each kind of message | Not built. Ten kinds need it, and every component that asks "is it connected" needs a second answer. A signed handshake reply must also name its recipient: probe nonces are predictable, so a relay could collect replies in advance. |
| Tunnels under all components | Chosen. One mechanism carries every kind, and the restart fence keeps its argument, because a tunnel gives it what a session does: the reply comes from that validator, for this process. |
| Stalled rounds fetch votes by bitmap | Chosen as well, for the second before a silent failure is detected. |
| Heartbeats, for faster detection | Not built. Two per second would double the messages that votes cause. |

Each chosen part was measured without the other. The table has the p99 in seconds from submission to the commit at the admitting node, over the 35 s from a silent cut, in the simulator with wide-area delays and ten payments per second. A range covers four moments of the cut within a block.

| Topology | Only bitmaps | Only tunnels | Both |
|---|---|---|---|
| Ring of 4 | 3.8 | 1.39 | 1.43 |
| Ring of 7 | Unsettled after 20 s | 2.50 | 2.15 |
| Line of 7 | Unsettled after 20 s | 5.30 | 3.46 |
| 7 in two groups with a bridge | Nodes not current | 1.94 | 1.71 |
| 10, asia cut from Europe | Nodes not current | 1.28 to 1.36 | 1.29 to 1.33 |
| 7 of 10 online, two links cut | Nodes not current | 1.48 to 2.82 | 1.48 to 1.53 |

## Details that needed a decision

**A shared key instead of signatures.** Each process advertises a new X25519 key in its signed link state. A message authentication code under the shared secret binds an envelope to both processes without a handshake, and costs a hash instead of a signature for each recipient. Relays cannot check it, so they limit bytes for each neighbor.

**Lists of missing nodes instead of bitmaps.** Validators at different heights may index the set differently, and in a complete mesh the list is empty. A link needs the word of both ends, so a faulty validator can invent links only to other faulty ones.

**Two processes with one key.** Peers refuse the session of a second process, which keeps it from completing its handshake. Tunnels would have bypassed that: one session would reach everyone. A new process key from a third party is therefore adopted only once the previous process is silent.

**Copies of proposals.** The signature of a proposal covers its header but not its list of segments, and only the first proposal was kept. A third party could have spoiled a block with a false list. Copies are now kept beside the original, and are passed on only once they have formed the block.

## What failed

- The first echo only tested that the path answered. A simulated relay that passed echoes and dropped everything else kept its route, and a validator behind it stopped being current. Replies now count the envelopes received.
- That test still failed afterwards, for another reason. A new route caused a resend of votes, which left before the route's first echo but had higher sequences. The recipient dropped the echo as a replay, so every new route seemed to fail once. Fixing the order lowered the p99 in the ring of 7 from 2.85 to 2.15 s.
- A new route repeated only the batches for the next proposer. One that was lost on its way to the current proposer waited for that commit, which the same cut delayed past the next cutoff. Repeating both lowered the p99 in two groups with a bridge from 2.61 to 1.66 s.
- A relay that withdrew and restored its link twice a second never failed an echo, because each change of route cancels it. A withdrawn link now counts as a failure.
- Limiting the bytes of each neighbor did not limit a faulty origin. In a complete mesh of 8, its envelope with a path through all was relayed 6 times, and a path may have 16 relays. A relay now refuses to join two nodes that have a link, unless it is the first, which leaves one copy.
- One neighbor's budget allowed a burst of twice a lane's send queue, so its envelopes could displace the relay's own votes. A budget for each outgoing link would have let it starve the correct tunnels instead, also on an idle link. Envelopes now enter a queue only while it is less than half full. They can still delay what follows them.
- A relay could withhold a status and deliver it long after the link had recovered, because no later envelope raised the sequence. The sender now ends a tunnel with one envelope over the recovered link.

## On real machines

25 validators ran on machines of 2 cores, five in each reference region, with a client machine in each. Each run lasted 75 s at 3,000 tx/s over 200,000 accounts, with a new seed, and `cut_links` took effect at 15 s. The command was `nerova devnet run --hosts ... --scenario ... --duration 75s --rate 3000`. The checker found no violation, no transaction was refused or unanswered, and no round failed under load. Percentiles cover the whole run.

| Scenario | p99 s | p99.9 s | Longest gap s | Cores per validator |
|---|---|---|---|---|
| Asia cut from both European regions, three runs | 1.41, 1.35, 1.38 | 2.11, 1.43, 2.33 | 1.35 | 0.20 to 0.22 |
| 8 killed, then 14 of the other 136 links cut at random, three runs | 1.47, 1.48, 1.54 | 1.66, 1.67, 2.09 | 1.40 | 0.21 to 0.22 |
| All links; upgrade from release 3, then ten restarts; one run | 1.33 | 1.39 | 1.09 | 0.20 |
| The same, built without routing | 1.35 | 1.41 | 1.04 | 0.20 |

The slowest receipt took 2.75 s. Its cause is probably a batch that was forwarded on a cut link, which is sent again only after the 1.2 s of silence.

The reference fleet of 150 was not run. In the simulator, 150 validators with 49 killed and 10% of the links cut had a p99 of 1.41 s. The case of asia at that size exceeded the time limit of its run, 20 s after the cut and without a violation.

## A storm of link states at 150 validators

The first [run with faults](promise-audit.md) on the reference fleet showed what 25 validators had hidden. Whenever 49 validators returned, the median validator's consensus lane rose from 70 KB/s to 4.0 MB/s and 2,400 messages a second, link states took 38% of its event loop, and rounds failed. There were three causes.

| Cause | Change |
|---|---|
| Every common neighbor passed each advertisement over each missing link, which grows with the cube of the set | Three do, in an order that depends on the recipient. The periodic repetition still comes from everyone, so forwarders that withhold cost time only. |
| A node advertised every 100 ms while its sessions came up, and all others verified each signature | The interval is at least 3 ms for each member: 450 ms at 150. A second link that fails just after the first is advertised that much later. |
| In a round that is 200 ms late nobody votes, so many working links seemed missing, and tunnels were built for them | A keepalive precedes the timeout. |

With 14 of 45 routers returning over 2 s, the first two changes together lowered the link states sent from 195,062 to 54,739.

My first keepalive had no answer, on the assumption that both ends time out together. The earlier keepalive ended the silence at the other end, which then sent none, so one direction still went missing.

## Routing only over proven paths

Link states change at different times, so failed validators seemed reachable for a second, and returning ones seemed to lack most links. Both got tunnels, with every vote sent again on each new route, just when every survivor was needed. A tunnel now carries only echoes until it is answered. In the [fault simulation](fault-simulation.md), the mean validator's envelopes in the two seconds after a pause of 49 fell from 727 to 314 (one seed).

| Hold-down for returning validators | Verdict |
|---|---|
| Each node gives a newly reachable validator no route for 2 s | The delays add up along a path, so a partition that heals through relays would exceed 5 s. Not built |
| Each node advertises its new links together, 12 ms per member after the first (chosen) | One delay, at both ends at once. Two halves of 150 that could rejoin only through relays committed 2.3 s after the heal (one seed) |

Choosing the forwarders of link states searched two sorted lists for each triple of validators. That took 72% of a simulated return's CPU time, all on the event loop. The graph is now kept in bit sets.

Two older defects surfaced. A process in a set of about 40 or more adopted its predecessor's link state, because its own next one was not yet due. And a node that adopted a successor kept the former neighbor as its source, so the new process never learned which sequence to exceed.

## Limits

- Each relay that drops messages costs a tunnel one to three seconds, and every tunnel learns that for itself. A relay that delays messages by less than a second keeps its route.
- When a validator starts or stops, every other sends a link state to all, which costs about one voting phase.
- Followers neither relay nor use tunnels.

## Aggregating votes in large sets

This is a design; it is not built. [Direct votes collapsed](dissemination-alternatives.md) at 1,000 validators, already at 1,000 messages per second from each.

Tunnels do not help there, because they add messages. The vote exchange is the part to extend. For each phase, the ranking would name 16 collectors, or all validators in a set of up to 200, which is today's behavior. Each validator would send its vote to the collectors, and two of them would send it a `Votes` message once they hold a quorum. The bitmap requests already are the fallback for collectors that fail.

That alone would not reach 1,000 validators, for two reasons.

1. The probes for freshness also go from all to all, every 1.5 s. With their replies and the status that accompanies each reply, they are 2,000 messages per second from each validator, as many as the votes. They need the same collectors: a nonce for a whole group, and signed replies.
2. Proposer choice, shard relays, the confirmation of an upgrade, `can-restart` and the detection of silent links all infer liveness from each validator's own votes. A certificate shows only the fastest two thirds, and different ones at each collector. Collectors would have to pass on the late votes too, and links would need a slower test of their own.
