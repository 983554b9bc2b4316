# Two overlapping heights

## Problem

On 150 machines with 100 ms blocks, a height took 213 ms, and three quarters of that was the wait for two phases of votes ([the fleet's table](lanes-on-the-fleet.md#where-the-time-goes)). A payment waits for the next cutoff, and so up to a whole height, before its own height begins. [The rules were checked first](overlap-model.md), and [the architecture](../docs/architecture.md#overlapping-heights) states them.

## Options

| Design | Verdict |
|---|---|
| Only an early, unsigned outline, and no early ballot | Not built. It saves the proposal's delay, so a height still takes both phases of voting. |
| Two equal heights, each with its own pacemaker, deadlines and data plane | Not built. Every deadline and report would need a rule for a parent that is undecided. |
| **A child that only observes, and is adopted or dropped whole** | Built. It has a machine that cannot cast, a vote exchange, an assembler and a pipeline. Two calls sign its two ballots. An orphan's height resumes from the signing record, which a restart between the heights needs anyway. |
| Close the block after the own prevote, and sign it after the precommit | Not built. The signature, not the execution, bounds the period, so the block would be older by what it gains. |

The child begins at the parent's prevote certificate, and only if the next cutoff is at most 20 ms away. So 1 s blocks take the same path as before until a height outlasts its interval.

**Early ballots need a precommit of round 0.** The models permit any round. With round 0, an orphan can have no prevote certificate: over a third of the power would be correct and locked on its parent since the first round, so no other parent could be certified. That removes the late header in a leaderless round, which the models could not cover. It costs one serial height after a failed round.

## Results

"Serial" is the same code with a child that never begins. No fleet of machines has run the overlap yet.

Simulated, seeds 0 to 2: `faulttail --fault none --validators 150 --rate 3000 --regions --prefer --discount 58 --block-interval 100ms --outage 4s --load 4s`.

| | Serial | Overlapping |
|---|---|---|
| p99, s | 0.57 to 0.59 | 0.50 to 0.52 |
| Mean time between blocks, ms | 220 | 136 |
| Cores of a validator; per height, with the transfers | 0.21; 46 ms | 0.24 to 0.25; 33 ms |
| Messages a second; bytes per transfer | 322; 220 | 367; 264 |

Real processes: 15 validators in five regions with the fleet's round trips, on 11 cores of one busy machine, at 3,000 tx/s for 15 s. Each pair ran back to back.

| Serial; overlapping | Pair 1 | Pair 2 | Pair 3 |
|---|---|---|---|
| p50, ms | 399; 381 | 352; 333 | 351; 314 |
| p99, ms | 578; 550 | 515; 466 | 508; 450 |
| Blocks | 77; 115 | 87; 141 | 88; 143 |
| Cores of a validator | 0.27; 0.28 | 0.27; 0.36 | 0.28; 0.32 |
| CPU time per height, ms | 53; 37 | 47; 38 | 48; 34 |
| Threads waiting for a core | 0.78; 1.03 | 0.23; 0.44 | 0.26; 0.40 |

The gain shrinks when cores are short: one pair with 25 validators on the same cores gave 708 and 681 ms.

| Other loads | Serial | Overlapping |
|---|---|---|
| Simulated, 1 s blocks, 25 validators at 10,000 tx/s, three seeds | p99 1.35 to 1.37 s | The same figures |
| Simulated overload of 13 validators, nine seeds: goodput | 7,100 to 12,100 tx/s, mean 9,850 | 7,200 to 12,700, mean 10,200; two seeds lower |
| Real, 1 s blocks, 5 validators, one pair: p99 at 3,000 tx/s; goodput and accepted p99 when offered 120,000 | 1.30 s; 38,100 tx/s, 4.4 s | 1.30 s; 45,200 tx/s, 4.6 s |
| Simulated pause of a third of 25, 100 ms blocks, 24 seeds: median and worst slowest receipt | 1.54; 2.25 s | 1.48; 2.35 s |

The saturated pair made one block a second either way, so it hardly overlapped, and its difference is probably noise.

## Where the time goes

Pair 3. Stages are milliseconds from the cutoff until half, 90% and the last of the validators had finished them. The limit has the proposer anywhere, and a wait of 100 ms for a cutoff.

| | Limit | Serial | Overlapping |
|---|---|---|---|
| Receipt: p50; p99 | 289; 431 | 351; 508 | 314; 450 |
| Between two blocks | 100 | 170 | 105 |
| Proposal | 46, 101, 101 | 15, 57, 57 | 30, 72, 73 |
| Prevote certificate | 119, 147, 147 | 88, 120, 121 | 101, 133, 134 |
| Committed | 186, 233, 233 | 169, 186, 187 | 182, 199, 200 |
| Of a height: computing; transfer; disk | | 0.5%; 0.6%; 3% | 0.3%; 0.8%; 3% |
| Waiting for the cutoff; the proposal; votes | | 0%; 11%; 85% | 5%; 11%; 80% |
| Why the last were last | | The proposal, 84% | The previous height, 66% |

The cutoff is the validators' own estimate, which in the serial case is their commit, and so later than the proposer's. Every stage differs by the same 13 to 15 ms, so we take that for the difference of the estimates. The gain is the shorter wait for a cutoff.

**What stands in the way of 0.45 s with 150 validators.** The simulated block follows its parent after 136 ms, and commits 205 ms after its cutoff. The remaining 170 ms are mostly a payment's way from Asia to the proposer, and the certificate's way back. A third height cannot shorten the period, because the proposal needs the precommit of its parent.

## What else had to change

Each was found by a scenario, and none by the models.

| Finding | Change |
|---|---|
| A validator counted as live if it had voted within two heights. Two overlapping heights can be shorter than the delay of Asia's votes, so two validators proposed and the round failed. | Add the heights that fit into 300 ms, for a validator that has sent anything within that time. Without that condition, a paused lane owner raised the slowest receipt to 2.9 s. |
| A restarted validator stayed five heights behind: a download took that long, and it ignored the proposals that it held. With 36 validators and downloads of 600 ms, the slowest voted after over 4 s on 2 of 12 seeds. | Within 1 s of the network, assemble them and fetch only certificates. Then 1 of 24 seeds. |
| The early prevote preceded the timeout with which a validator answers censorship. Payments took 7 to 15 s under a faulty preferred region. | A validator that suspects censorship leaves heights serial. Then 3.3 to 3.6 s. |
| A faulty region that uses the idle second for each block delayed the next samples of that detector, on 3 of 40 seeds. | Draw them at the first commit after the standby's block. Then none. |
| The chain kept only the results of its last execution, which is now the child's. | Take them from the candidate. |

A faulty proposer could name an invented parent to end round 0 without a report, at every height. So only a parent that this validator prevoted in round 0 is an excuse.

## Checks

`soak --overlap` ran 2,573 new seeds with Byzantine validators, forged early proposals, restores, wipes and changes of the set, with direct votes, collectors and remote keys. They had 210,000 early prevotes and 393 dropped children, and no violation of safety. An earlier seed failed because the new check did not know a header that had travelled only through relays. Nine mutations drop one rule each, and a scenario catches every one. Ten real validators passed the history checker through a kill and a pause of three and a kill of all, also under the race detector.

## A second reading

A reader who had not written the overlap compared it with each rule of the models, and found no violation of safety. The argument that an orphan has no certificate holds: each correct prevoter has either committed the parent or locked it in round 0. An override voids it, like every other argument about locks.

| Defect | Evidence | Change |
|---|---|---|
| A proposer stopped with an error if it executed its early block while another parent was in the log but not yet the head. | The simulator runs a task atomically, and so cannot show it. A test of the chain does. | The log does not count at the height of a pending head. |
| Any executed block of the parent height excused an orphan, and an outline supplies one. | A faulty preferred region failed round 0 at each of its turns, and none of its three members was suspended. | Only the own prevote of round 0 counts. All three are suspended. |
| A distant region that had fallen behind had no live collector, and its subscriptions arrived after each commit. `soak --overlap --relays --first-seed 50066` violated `catch_up` for that reason. | Two of seven validators stayed 4.2 to 4.5 heights behind after a pause, and 2.1 to 3.3 without recorded regions. | Another collector delivers to them unasked. The lag is then 0.9 to 1.2 heights, and 0.8 to 1.7, on 40 seeds. |

The first rule for those deliveries covered only sampled collectors, and did not change the failing seed. The second required a paused offer, so the validators fell behind again whenever they had caught up: 2 of 40 seeds still lagged by over two heights. With 50 validators, 100 ms blocks and no regions, the final rule costs 1 to 4% more messages at the same p99 (three seeds). With recorded regions and a paused third, six seeds gave the same figures as before.

A new scenario makes an orphan at every third height, and then stalls, disconnects or kills its signers, so that tasks and signing requests outlast a dropped child. It passed on 150 seeds. With one Byzantine validator of four, which also sent its votes late and to random subsets, the longest gap on 300 seeds was 4.0 s.

Single seeds of an overload say little. On 24 seeds of `faulttail --fault overload --validators 13`, the overlap changed the goodput by −16% to +51%, and its mean from 3,980 to 3,910 tx/s, with a standard error of 90 for the difference.

## Wrong guesses

- We expected the period to halve. The next cutoff waits for the proposer's own prevote certificate, which takes a round trip to the fourth region, two executions and three fsyncs.
- Two mutants survived their first scenarios. A forgotten early prevote is cast again for the same block, unless another is certified by the time of the commit. And forged empty proposals made their own proposer late, so it hardly ever proposed early.
- The first fix of the liveness window applied only before the commit. The second proposer appeared after it.
