# Relaying the votes of a large set

## Problem

Each of 1,000 validators would send and receive 4,000 votes a block. In [the experiment](dissemination-alternatives.md#at-500-and-1000-validators), direct votes collapsed at that size, while relayed ones reached a quorum in 0.38 s.

That experiment returned certificates. The ledger needs more from votes than a quorum:

| Job | Why a certificate does not do it |
|---|---|
| Who may propose and relay | It names only the fastest two thirds, and differs between collectors |
| Proof that a node is current | The acknowledgements are unsigned |
| Ending a failed round early | So are complaints and heartbeats |
| Evidence, and the last vote for a restarted validator | It omits the minority |

## Options

Only the chosen one was built. The others' figures are calculated.

| Option | Verdict |
|---|---|
| Collectors return a certificate | Each job above needs a replacement. Liveness would need a header field, and so a protocol version. |
| Collect only the precommits | Keeps every job, but also 2,000 messages a block. |
| BLS | A receipt would shrink from 44 kB to under 1 kB. It needs new keys, and verifies no faster. |
| Collectors stream every vote in bundles (chosen) | Each validator still gets every vote, so the other components are unchanged. Unsigned messages travel as signed notices, so a collector can only withhold or delay. It costs 3,000 signature checks and about 400 kB a block. |

A recipient is either direct or reached through collectors. A set of up to 200 has no collectors, and an earlier release is always direct. A validator that reaches no collector sends directly too.

The collectors follow from the set and the height alone. A choice among the live validators would differ between nodes just when a third fails. Their number, 39 of 1,000, balances a collector's messages to the others against those to its 51 subscribers. Each validator subscribes to two near ones, so one failure costs no time. It replaces silent ones after 200 ms, and submits to further ones 300 ms after a vote.

## Small sets keep direct votes

In the simulator, with 150 validators, 3,000 tx/s and one seed each (`faulttail -rate 3000 -discount 50 -outage 6s -load 5s`, at `4295eb6`):

| Votes | p99 | Slowest receipt with 49 paused | Cores | Messages/s |
|---|---|---|---|---|
| Direct | 1.33 s | 2.03 s | 0.25 | 391 |
| `-collectors` | 1.40 s | 1.94 s | 0.12 | 100 |

Collectors halve the modeled CPU time and add 70 ms. Latency matters more, so they begin where direct votes would need longer timeouts.

A signature takes 27 µs alone, 37 µs in a batch of 4, 10 µs in one of 16 and 3 µs in one of 700 (AMD EPYC with IFMA). Bundles of fewer than 6 are therefore checked singly.

## What went wrong

- **Two faulty collectors could hide a proposer.** With a third withholding, one validator in nine has two faulty collectors. Its votes are then not needed and never retried, so the others skipped it while it proposed, and two rounds failed. A heartbeat goes to every collector, and now counts as its signer's vote at the parent. With 5 of 16 withholding, censoring, forging or equivocating, no round then failed on six seeds. That fix first also acknowledged the implied vote, which the audit showed could date an old state as current.
- **The leaderless round missed the 5 s bound** in one of 1,700 random schedules. It had one second for three relayed steps, and now begins 500 ms earlier. That schedule's longest gap fell to 4.15 s.
- **Vote repair ran in every healthy round.** It began 350 ms after the cutoff, and 1,000 validators need longer. A validator that has prevoted now waits as long as for its other retries.
- **Acknowledgements depended on sessions.** A relayed vote counted only while its signer was connected. During restarts the validators then sign different bitmaps, each of which adds 134 bytes to every subscriber's bundles. The vote now counts without a session.

The gains of the last two were not measured apart. [large-networks](large-networks.md) has the runs on real processes.

## What remains

Faulty collectors can claim to be near, and so attract more than their share of the subscribers. If they withhold the heartbeats from a sixth of the power and a faulty third complains too, the rounds with a proposer fail. By the rules, the leaderless round still commits, and the next height ignores silence. That attack was not simulated.
