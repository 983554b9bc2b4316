# A standby that takes over between two heights

## Problem

Each upgrade took a validator out of the quorum for up to 14 s, and a crash until someone restarted it. With a remote signer, two nodes can share the key. The second must vote at the next height, although peers accept one session for each key, and a node learns that it was replaced only by asking.

## Design

| Question | Choice | Rejected |
|---|---|---|
| How a replica changes its role | It does not. `standby.Supervisor` replaces it, and keeps the chain, the mempool and the process. A promotion is the restart that the models and the simulator already cover. | A second way to begin voting in every component, which later ones would forget. |
| What a standby runs | A follower under a key of its own, whose only upstream peer is the active node. Leases, forwarding and snapshots work unchanged, beside any release. | Peers that send everything to both nodes double their uplink, and releases 4 and 5 cannot. A mirror of the active node's input is still open. |
| Sessions | Parked at the peer, and activated by one frame. | Dialing at the switch takes three round trips and a signature of the signer for each peer. That remains for earlier releases. |
| The order of the two nodes at a peer | None. Only a session that was opened as a standby can displace another, and only once. | Epochs begin again with the signer. A durable counter or a clock can be restored or wrong, and peers would then refuse the right node for good. |
| The restart handshake | Skipped if either node has completed one under the signer's current nonce. | It costs a round trip to a quorum, most of a short height. |
| Who decides | The standby, from the signer's request counts and the active node's note. The grant fails if that node has sent anything since. | A lease needs clocks, and safety needs neither. |
| The moment of a promotion | The active node ends its offer to propose, and the standby asks right after its own commit. | Waiting for two heights without a turn took over 8 s on 1 of 96 simulated promotions, and need never end. |
| A new nonce of the signer | The node becomes a standby and asks again, so it redials its peers. | Keeping the sessions under a new replica would hide a restart from the peers' lanes and tunnels. |

**Claims about the present.** A replaced node's head bounds none of the key's votes. So a handshake reply or a heartbeat leaves only after a poll of the signer that began later, and the node counts itself in a freshness proof only up to its last poll. A standby sends neither. A vote of the successor looks like a forgotten vote or a duplicate key, so those verdicts wait for a poll too. `model/standby.pml` has 1.9 million states and four mutants.

**Late precommits.** A validator signed no precommit once it had the commit certificate, so a distant one missed votes without any fault. It now precommits in the deciding round, even just after its commit. That also lets a successor that must pull the first segments of its block still vote.

## Measurements

Five validators, each a pair, ran in five regions on one machine, with the reference round trips on real TCP, at 10,000 tx/s for 38 s. They shared 11 cores of a busy AMD EPYC. One scenario promotes each validator in turn and restarts both its nodes. The other kills three active nodes, pauses one for 5 s and stops one with SIGTERM. Each row is one run of each. The figures are `missed_votes`, and no run failed a round or a payment.

| Blocks, data plane | Promotions | p99 | Kills | Pause | SIGTERM | p99 |
|---|---|---|---|---|---|---|
| 1 s, segments | 0, 0, 0, 0, 0 | 1.61 s | 0, 0, 0 | 1 | 0 | 1.84 s |
| 1 s, lanes | 0, 0, 0, 0, 0 | 1.63 s | 1, 0, 0 | 1 | 0 | 1.92 s |
| 1 s, lanes, a later build | 0, 0, 0, 0, 0 | 1.47 s | 0, 0, 0 | 1 | 0 | 1.92 s |
| 250 ms, promotions on segments and kills on lanes | 1, 1, 0, 0, 3 | 1.66 s | 2, 9, 1 | 8 | 0 | 1.07 s |

Four validators on loopback went from version 5 to 6 through their standbys with no missed vote at 1,000 tx/s. A run at 3,000 tx/s on three cores reported one, whose logs were not kept. The runner then restarted the old node before it had read its last timelines, which can hide a precommit. It now waits, and two further runs missed none.

Short blocks missed the aim in those runs. The roles change within 5 ms of a grant, and about 0.25 s after a kill, but the successor then needs 1 to 3 s for its first blocks. It lacks the data that was streamed before the switch, and pulls it over connections that have carried only pings. The simulator, with a light load on lanes, misses 0, 3 and 12 votes in 32 promotions at 1 s, 250 ms and 100 ms, and none without promotions.

### Slow start

The cause was TCP's slow start. A larger initial window, set on each host's route, removed most of the misses without any change to the node. So both ends of a parked session now send padding once: 4 MiB divided among the validators, at most 512 KiB, on the connections for batches and for blocks. The same five pairs ran 250 ms blocks with overlapping heights at 10,000 tx/s for 24 s, in which each was promoted, or killed, once. The machine had a load average of 26 to 47 on 32 cores, and the variants alternated.

| Variant | `missed_votes` with promotions | p99 | With kills | p99 |
|---|---|---|---|---|
| Before | 2, 1, 0, 0, 7 | 1.15 s | 2, 1, 5, 5, 2 | 1.31 s |
| Before, again | 0, 1, 0, 0, 7 | 1.24 s | 5, 3, 5, 4, 7 | 1.02 s |
| An initial window of 400 packets | 0, 0, 0, 0, 3 | 0.94 s | 2, 3, 4, 2, 3 | 0.81 s |
| Padding | 0, 0, 0, 0, 0 | 0.75 s | 0, 2, 2, 2, 3 | 0.89 s |
| Padding, again | 0, 0, 0, 0, 0 | 0.93 s | 2, 2, 2, 1, 3 | 0.98 s |
| Padding as a frame type, which shipped | 0, 0, 0, 0, 0 | 0.78 s | 0, 2, 2, 1, 2 | 0.96 s |
| Padding, 100 ms blocks | 0, 1, 1, 0, 1 | 0.85 s | | |

Each standby had parked its sessions less than 35 s before its switch. We did not measure whether a window lasts for hours, or under another algorithm than BBR. Above 128 validators a share is too small to send.

The padding has a cost on a slow link. Each of its two connections gets the full share, so a starting standby sends and receives up to 8 MiB. Five pairs ran 250 ms blocks at 4,000 tx/s for 22 s, with both nodes of a pair behind one link of 50 Mbit/s. Three pairs restarted both nodes around a promotion. The variants alternated, at a load average of 25 to 57.

| Variant | `missed_votes` in all | p99 |
|---|---|---|
| Padding | 0; 0 | 1.40 s; 1.68 s |
| None | 2; 2 | 0.94 s; 0.88 s |

No round failed. The likely cause is that the padding fills the link's queue ahead of the active node, whose send queue cannot see it. A smaller share, or one peer at a time, is untried.

## Wrong guesses

- We blamed the misses at short blocks on a standby that downloads blocks instead of executing proposals. It still does, and pulls the missing batches in time once its connections have a window.
- We expected that a standby must execute proposals to vote at the next height. With 1 s blocks, it downloads and executes a block long before the next cutoff.
- The first availability that outlasted a switch was taken at the switch. But the peers close the old node's sessions before it hears of the grant, so it had already refused clients.
- A report of a duplicate key that waited for its poll could arrive after the session had opened, and then never ended. One of 96 random schedules found it.
- A second replica executes the same block again. The chain kept an early execution of the child on the first result, and stopped the node at the next commit. Two of 96 schedules found it.
- Two processes that dial each other at once negotiate a second session a tick later. After an activation, it displaced the first, or took the gap that the predecessor left.

## Open

- For blocks of 100 ms, the active node could mirror its shards and batches to the standby during a handover, and the standby replay them into its new replica.
- The standby has no source but its partner, so it lags while their link is down, and the active node's downloads cost it uplink if that is paced.
- A takeover for a lost network needs a quorum of parked sessions, so validators of release 6.
- The general random schedules have no pairs, because their checks of liveness count hosts. `TestPairsSurviveRandomFaults` has its own, without Byzantine validators, and restores the signer only in ways that it detects.
- A ballot whose reply is still in flight when the signer returns to an image of its whole disk is known to nobody. That is the limit of an undetected restore.
