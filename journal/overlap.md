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

Simulated: `faulttail --fault none --validators 150 --rate 3000 --regions --prefer --discount 58 --block-interval 100ms`, seeds 0 and 1. The p99 fell from 0.58 and 0.59 s to 0.52 and 0.51 s, and a validator's cores rose from 0.21 to 0.24.

## What else had to change

Each was found by a scenario, and none by the models.

| Finding | Change |
|---|---|
| A validator counted as live if it had voted within two heights. Two overlapping heights can be shorter than the delay of Asia's votes, so two validators proposed and the round failed. | Add the heights that fit into 300 ms. |
| A restarted validator stayed five heights behind: a download took that long, and it ignored the proposals that it held. With 36 validators and downloads of 600 ms, the slowest voted after over 4 s on 2 of 12 seeds. | Within 1 s of the network, assemble them and fetch only certificates. Then 1 of 24 seeds. |
| The early prevote preceded the timeout with which a validator answers censorship. Payments took 7 to 15 s under a faulty preferred region. | A validator that suspects censorship leaves heights serial. Then 3.3 to 3.6 s. |
| A faulty region that uses the idle second for each block delayed the next samples of that detector, on 3 of 40 seeds. | Draw them at the first commit after the standby's block. Then none. |
| The chain kept only the results of its last execution, which is now the child's. | Take them from the candidate. |

A faulty proposer could name an invented parent to end round 0 without a report, at every height. So only a valid block of the parent height that has lost is an excuse.

## Checks

`soak --overlap` ran 1,900 new seeds with Byzantine validators, forged early proposals, restores, wipes and changes of the set, with direct votes, collectors and remote keys. They had 151,000 early prevotes and 288 dropped children, and no violation. One earlier seed failed because the new check did not know a header that had travelled only through relays. Nine mutations drop one rule each, and a scenario catches every one.

## Wrong guesses

- We expected the period to halve. The next cutoff waits for the proposer's own prevote certificate, which takes a round trip to the fourth region, two executions and three fsyncs.
- Two mutants survived their first scenarios. A forgotten early prevote is cast again for the same block, unless another is certified by the time of the commit. And forged empty proposals made their own proposer late, so it hardly ever proposed early.
- The first fix of the liveness window applied only before the commit. The second proposer appeared after it.
