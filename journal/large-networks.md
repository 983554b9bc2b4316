# Sessions and links at 500 and 1,000 validators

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

[Collectors](vote-collectors.md) have since replaced direct votes above 200 validators. The rest of this entry covers the other costs that grow with the set.

## One connection after all

With collectors, most sessions carry a shard every ten seconds and nothing else. The reason for three connections was then gone, and their cost remained. 204 validators on one machine of 8 cores, one run each:

| Connections for each session | Result |
|---|---|
| Three, with the timers of a small network | The handshakes timed out and began again. After three minutes the network was not ready |
| One, with timers twice as long | Height 4 began within 40 s. The machine is too small to go on at 1 s blocks |

So from 200 peers on, the lanes share a connection, and the timers scale from there too. A restart of one of 1,000 validators needs 999 handshakes instead of 2,997. The price is that a block download delays the votes between its two ends, which matters only if one collects for the other, and each has a second collector. The first version let a shard overtake the end of the handshake, which only the saturated machine showed.

The other changes were not measured apart:

| Cost | Change |
|---|---|
| Dials | 64 are in progress at once. Nobody hurries to dial a peer that closed its session, unless a third did: a firewall's resets would otherwise leave both ends waiting |
| Recovery from a partition | TCP's backoff ends at 2 s. Without a bound, it could outlast the 5 s in which a block is promised |
| Pings | Their intervals are four times as long. They would have been a third of all packets (calculated) |
| Shard relays | From 500 validators on, a segment counts twice in the choice of the relay count. The first guess, five times, added 40% more messages for slightly smaller shards (calculated) |
| Storage statuses | At most 8 repetitions a second |
| Block downloads | A node at the head searched all peers for a source at every step, with 5% of its CPU time |
| Proposer reports | Unchanged: each takes [constant time](faulty-proposers.md), and a failed turn causes at most one transaction for each validator |
| Receipts | Unchanged. The certificate has 44 kB and verifies in 2.1 ms. A stream carries it once for each block, and a client verifies it once |

## Link states halted 1,000 validators

Every restart made each validator advertise its links to every other, so large sets first exchanged link states only on demand: once a neighbor had a session that the node lacked. Random schedules then found that the other end of a cut link kept its broken session and stayed passive. We made the neighbor tell both ends.

That halted the first run. One of 45 machines was saturated from the start, and its validators probably activated the others. After 75 s, link states took about 40% of the validators' CPU time, and the chain stayed at height 53. A stalled round repeats link states, so it never recovered.

The mistake was to keep the small set's aim of a path between every pair. Collectors, vote repair and pulls already carry everything that a vote needs. Only the restart handshake and the proof of freshness need links, and only to a quorum. A validator now becomes active only while it lacks those, whatever others tell it. It probes a link that a neighbor doubts, and otherwise leaves idle links to the transport.

A validator that needs tunnels waits for them, because a missing session looks like a restart for 18 s at 1,000 validators. A quorum that is connected only through relays can therefore miss the 5 s bound. Relays also stay passive until they lack a quorum themselves, which about one in 1,000 random schedules with `-collectors` reports as `block_gap`, such as seed 815000348.

## Runs on real processes

Machines had 8 cores and the reference round trips, and each validator had `GOMAXPROCS=2`. Each row is one run that passed the checker.

| Validators | For each machine | Load and faults | Result |
|---|---|---|---|
| 220 | 22 | 3,000 tx/s; 57 restart in turn, then 73 are killed and return | p99 1.59 s through the restarts, 1.68 s with 73 down, and 2.46 s at their return. No failed round; the longest gap is 1.5 s. 0.16 core each |
| 220 | 22 | 1,000 tx/s; 73 are paused; 88 are cut off for 20 s; 80 are paused for 20 s; 80 are killed for 5 s | The gaps without a quorum are 21.2, 22.2 and 8.6 s |
| 1,000 | 22 or 23 | 3,000 tx/s; 146 restart in 25 s, then 333 are killed | The machines are saturated: p99 6.0 s through the restarts, and a median of 14 s until the first vote. The kill came before those had ended, and left 8.4 s between nonempty blocks. One client machine connected 17 s late, so the whole run's p99 is 16.5 s |
| 1,000 | 14 or 15 | 3,000 tx/s; all restart in 180 s, then 333 are killed, the next proposers among them | p99 **1.54 s**, p99.9 1.71 s, slowest 2.5 s; p99 1.68 s in the 20 s around the kill. The longest gap between nonempty blocks is 1.44 s, at the kill. Rounds failed only at the launch, before the load. 0.22 core and at most 662 MiB each; a median of 5.0 s until the first vote |

The third row ran an uncommitted first version of the fix for link states. The last ran `d6254d9` on 70 machines, at half of their CPU time, with five separate client machines of 4 cores. It had more machines and later code, so it does not show what each gained. Apart from the [flags of a fleet](../docs/devnet.md#fleets), its commands were:

    bench-fleet -name restart-and-outage -validators 1000 -operators 61 -seed 2890422117 -start-height 45
    nerova devnet run --scenario scenario.json --seed 2890422117 --accounts 1000000 --rate 3000 --duration 225s \
        --sign-ahead 16384 --node-env GOMAXPROCS=2

A block committed 430 ms after its cutoff on average: 150 ms for the proposal, 130 for the prevotes and 110 for the precommits. Bundles took 16% of a validator's CPU time. Partitions, a lost quorum and the return of a third ran only with 220 validators. Mixed releases and faulty collectors ran only in the simulator, which did not finish one schedule of 1,000 validators in 17 minutes.

These runs had a million accounts, or 100,000 at the lower rate. With 10 million, 23 validators need 25 GB, and they saturated one machine without any network.

## A halt that sustained itself

In [release 6's second run](release-6-fleet.md#1000-validators), two of the 60 machines lost 3 to 4 of their 8 cores to other virtual machines. The validators of one fell 170 blocks behind, so the kill of 333 left no quorum. They did not catch up in the halt, and over half of the others stopped answering status calls. No profile covers that halt, and no further run of that size followed. **That the causes below were the fleet's is therefore inferred.** Two facts support the first: nearly every validator that answered lacked a connection to another survivor, and in the 20 s around the kill many sent 2 to 4 MB/s at 0.3 to 0.4 core, beside others with 0.5 MB/s and 0.18 core.

Release 5.1 has the same rules for link states, certificates and collectors. Its run of 1,000 never lost the quorum.

| Cause | At 1,000 with a third down (calculated) | Change | Its gain alone |
|---|---|---|---|
| Without a quorum, one missing session makes a validator active, and a stalled round repeats its link state to every neighbor | 666 messages and 1.9 MB every 2.5 s from each validator | It repeats to one member | `faulttail -validators 240 -fault links -failed 82 -rate 300 -outage 20s -load 22s -first-seed 3`: from 92 link-state messages and 118 kB a second to about one and 7 kB. All else is 15 to 50 messages. The first block follows the outage after 1.1 s, as before |
| Each lost session is advertised, and saturation loses sessions | The same, every 3 s | Five advertisements at that interval, then one in 24 s | 29 instead of 78 in a test of 201 members |
| A validator that catches up hears no round, and so became active | It receives the states of all peers that it lacks, and opens their tunnels | It stays passive while its head advances every 5 s. Without that limit, neighbors that claimed a false height kept it from opening any tunnel | Not measured |
| Every step of a catch-up copied all peers' keys for each requested block | 6.5 MB for each step | No copy | From 8 to 16 ms to 0.12 ms, in three alternating runs of `BenchmarkFullWindowOfALargeSet` on a loaded machine |
| Every repetition of a timeout carried the certificate | 4.5 MB/s to each collector | One in five does, in turns | 126 bundles of a minute carried it, and now a fifth do |
| Silent collectors were replaced every 200 ms, and each new one sent all statements | About 250 kB for each replacement | The timeout doubles from the third pair on | 7 replacements in 10 s instead of 50 |
| The proposer repeated its proposal to all | 44 MB a second if it has a certificate | Vote repair alone repeats it | It had sent 146 kB/s among 204 processes |
| Once the proposal was 10 s old, every step read all peers' clocks | Five times the cost at 204 | No check after the timeout | It took 11% of the CPU time of 204 halted processes |
| The highest timed-out round, the network height, the precommitters and a near quorum each took a pass over the set | 3 to 5% of a profile each | Kept incrementally, or skipped | Not measured apart |
| Each height sorted round trips and clocks through maps | 1.8 ms (measured) | Slices | 0.6 ms |

With 70 of 204 processes killed for 55 s on ten cores, a survivor used 0.060 core before these changes and 0.047 after them, in one run each on a busy machine. That run has no missing links, and so no link states. Both recovered, after gaps of 59.8 and 58.8 s, with two and five failed rounds from the launch on.

The first guess was the certificates and backlogs, which had saturated the first run. But a halt has a certificate only if it begins between the prevotes and the commit, and neither measured halt had one. The first fix for link states covered only their repetition. At 1,000, updates are 2.5 s apart anyway, so changing sessions would have kept nearly the whole cost.

Requiring a neighbor to see a quorum before it answers a link query would prevent most activations. It was not built, because a quorum that needs two relays would never find its paths.

### A low load, beside release 5.1

204 processes ran 300 tx/s with 2 s blocks on eight free cores, once for each release. Both saturated them and failed rounds, and release 6 had not finished when it was stopped after 88 s. So the runs compare only traffic. These are the messages and kB that the mean validator sent each second:

| Kind | Release 5.1 | Release 6 | Growth with the set |
|---|---|---|---|
| Shards, or batches | 5 to 10; 75 to 136 | 34 to 46; 56 to 74 | None: each validator receives each batch once |
| Bundles | About 40; 50 | About 30; 50 | Bytes in proportion |
| Replies of vote repair | 1 to 4; 10 to 22 | 2 to 5; 12 to 23 | Bytes in proportion |
| Headers for comparison | 1; 9 | 1; 9 | Bytes in proportion |

Profiles of 30 validators showed 0.030 core at release 6, and 0.025 at 5.1. The additional messages are batches. Their number follows the load and not the set, so the lanes are unchanged. But a machine that 5.1 just fills is overloaded by release 6.

### What remains

- Release 6 has not passed the run of 1,000 validators, and no release has recovered from a lost quorum at that size.
- Saturated validators ask three peers for the same missing votes every 120 ms, although their collectors are only late. That may explain why the median validator sent 9.7 instead of 5.1 Mbit/s during the restarts. Postponing repair while bundles arrive would help, but also delays a validator whose collectors pass on single votes, and no local run can measure the gain.
- An activation still sends one link state to every neighbor, and each tunnel begins with a handshake.
- A halted set still signs, relays and verifies a keepalive of every validator each second.
