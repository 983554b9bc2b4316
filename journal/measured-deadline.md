# One measured deadline, a standby proposer and idle pacing

## Problem

Seven extensions and 32 constants determined when a round ended. Each had been added for one scenario, and four known issues remained: gaps of 6 to 13 s after a needed disk slowed down, a leaderless round that one Byzantine validator could split, slow validators that become needed, and suspended distant proposers. A failed proposer cost the proposal intents' silence, two round-change messages, a grace period and a wait for transactions.

## What a round change can cure

A new round helps only if the proposer or its block is at fault. If the round waits for a needed voter, the next one waits for it too, after one more fsync. No measurement of past heights can tell the first slow height from a dead proposer, but the slow validator knows which it is. So:

- **A timeout needs the complaints of a quorum**, where it needed a third or a half. A validator does not complain while it syncs or executes. The round then waits for it exactly if no quorum exists without it. This replaced the extensions for slow voters, silence and slow disks.
- **The timer restarts with each step**, and its length follows the median time to a prevote certificate. [The architecture](../docs/architecture.md#timing) has the rules.
- **A slow network needs no long timeout for a missing proposal**: the complaints travel as slowly as the proposal, which arrives first. Only the later phases outlast the budget, and only if that proposal was late too.

One mechanism serves all versions. Up to version 5, a proposal intent is one more step, and release 4's fixed timeouts are a lower bound. The scenarios of mixed releases kept their limits with that, so the old timers were deleted.

## Results

Simulated: `faulttail --validators 25 --rate 3000 --regions --prefer --discount 58 --outage 6s --load 5s`, six seeds, eight validators failing. "Before" is the parent of the commit that added the deadline, which already had lanes. "After" also has idle pacing and the changes that landed between the two, among them some to lanes, so the table does not isolate one change.

| Fault | Interval | Slowest receipt before | After | Longest block gap before | After |
|---|---|---|---|---|---|
| Pause or cut | 1 s | 1.95 to 2.43 s | 1.84 to 2.43 s | 1.15 to 2.00 s | 1.21 to 1.82 s |
| Pause | 100 ms | 1.89 to 2.66 s | 1.37 to 1.51 s | 0.87 to 1.65 s | 0.61 to 1.01 s |
| Kill | 100 ms | 0.84 to 1.95 s | 0.85 to 1.30 s | 0.37 to 0.98 s | 0.32 to 0.46 s |

With 1 s blocks there is no gain in the worst case. Intents revealed a proposer that had stopped well before its cutoff at that cutoff, and the deadline reveals it 350 ms later. `TestPausedThirdCostsOneShortRound/600ms` therefore misses its 2.2 s on 11 of 40 seeds, by at most 0.1 s; on segments and with intents it missed on 4. One seed at 1 s refused 40 payments, which was not traced. In one trace of 13 validators, the standby's outline left 0.59 s after the failed cutoff, and its block committed 0.78 s after that.

Real processes: 16 validators in five regions on one shared, busy machine, 2,000 tx/s for 19 s, one run each. The four validators of the preferred region and one of the second fail for 5.7 s. No payment was refused, and the checker found no violation.

| Fault | Interval | p99 | Slowest receipt | Longest gap |
|---|---|---|---|---|
| Pause | 1 s | 1.80 s | 2.07 s | 1.75 s |
| Kill | 1 s | 1.32 s | 1.41 s | 1.12 s |
| Pause | 100 ms | 1.40 s | 2.40 s | 1.00 s |
| Kill | 100 ms | 1.02 s | 1.94 s | 0.77 s |

The pause with short blocks misses the goal of 2 s there; its p99.9 is 1.65 s. Nothing was measured with 150 validators.

| Change | Scenario | Failing seeds before | After |
|---|---|---|---|
| Quorum of complaints | `TestFirstHeightsAfterADiskSlowsDownKeepTheGapBound` | 40 of 40 | 0 of 40 |
| The same | `TestTimeoutsAdaptToTheDiskOfANeededValidator`, each case | 1 of 40 | 0 of 40 |
| Shorter rounds alone | `TestLateCertificateDoesNotSplitTheLeaderlessRound` | 4 of 4 | 3 of 4 |
| Signed support | The same | 3 of 4 | 0 of 32 |
| Up to 900 ms for a proposer whose last turn was slow | `TestOneIncidentSuspendsNoCorrectProposer/longer_round_trip` | 6 of 40 | 0 of 40 on segments, and 2 of 40 on lanes |
| Idle pacing at 100 ms | `TestIdleNetworkMakesOneBlockASecond` | | One block a second; a payment commits within 0.35 to 0.65 s |

A soak of 340 new seeds had no violation, and a longest block gap of 4.15 s.

## The leaderless round

Choosing between the empty and a certified block is Byzantine agreement, so any single threshold can be split. Counting prevotes, precommits or the timeouts that carry a certificate only moves the threshold. The rule in `leaderless.go` is the signature chain of Dolev and Strong for one fault, made of votes that exist anyway: a precommit is the first signature, and a prevote the second. The voting rules did not change. `model/leaderless.pml` checks it in 1.5 million states, and five mutants fail.

It costs every empty leaderless block 330 ms, which the rounds with a proposer give up. It holds while the skew of entering the round plus one message delay is under 300 ms, and a lock's precommit arrives within 150 ms. The model also shows what remains: two faulty signers, or certificates of two blocks at one height. More faults need one more wait each.

## The last batches of a distant proposer

`TestOneIncidentSuspendsNoCorrectProposer/longer_round_trip` failed on a fifth of the seeds, against the 2 of 40 above. We looked for a regression in the reporter or the pacemaker, but most of the share was there from the start.

| Commit | Failing seeds of 0 to 63 | Of 0 to 191 |
|---|---|---|
| a2dc08da, which recorded 2 of 40 | 8 | |
| 3ecd1b5f | 9 | 23 |
| 8b1e2782 | 13 | 37 |
| With `lateBatchDuration` | 0 | 1 |

The rise from 23 to 37 was not bisected. In each of eight traced seeds, the proposer's first failure was a round that ended before its outline or enough prevotes arrived. One seed's second failure was traced to its cause. A proposer's own lane closes 1 s after its turn, by each node's own view. The distant proposer learned late that its turn had ended, so its last five batches arrived after that second, and every relay dropped them. It kept them, and named them in its next block. The validators pulled them over the long path, prevoted 1.6 s after the cutoff, and reported the block.

Validators now store a proposer's batches for 2 s longer than it may cut them. No other duration was tried. The window of that owner bounds them as before, and the reporter did not change.

With `-lanes`, the scenarios of faulty proposers failed on the same seeds of 0 to 15 before and after. `TestFaultyProposersAreSuspended/propose_without_offer` left a faulty proposer unsuspended on 70 of 192 seeds before, and on 71 after. `TestFaultyPreferredRegionCensorsForSecondsAtMost/exclude_all_ranges_at_100ms` misses its 2 s by 0.1 s on seed 10, before and after.

## Wrong guesses

- A fixed budget for the leaderless round failed both ways: 1.5 s broke the bound with slow disks and relays, and 1.9 s cut off a round whose last prevote was resent. It now follows the last certificate.
- We expected to delete the wait after half of the prevotes. Lost votes of a bare quorum still need it, because their sender is idle and complains.
- Complaints are unsigned, so no third validator repairs them. Behind faulty relays only a hub saw a quorum. After the budget, one signed timeout now suffices.
- A timeout that skipped round 1 during an outage opened that round without a quorum. Flow control took the block for slow, and refused the backlog.
- Without intents, a proposer that returned from a partition looked responsive, and was reported for the transactions that it had never received.
- Using the idle interval for freshness let a paused node answer 0.9 s too long. Only the probes use it.

## What remains

- **Slow validators that become needed** still stop blocks for about 15 s. They are eight blocks behind and must execute those before any vote, so no deadline helps. The network would have to slow down for validators that it does not need yet.
- **A proposer whose round trip grows by 0.9 s** is still suspended on 1 of 192 seeds, which was not traced. On one seed of 40, a proposer was reported for omissions five heights after a partition had failed its turn.
- **A proposer that clients saturate at every turn** is still suspended, because it sends what a late faulty proposer sends.
- The median resists a faulty third only with high probability, and not at all if it owns most of the preferred region. [The budget bounds the damage](faulty-preferred-region.md).
- A faulty proposer that sends a proposal and withholds its parts costs the budget of round 0, about 1.7 s, until it is suspended.
- The next proposal still waits for the local write of the parent, which the overlap of heights is to remove.
- The reporter's `warmUpHeights` and `minFailureDistance`, and `lateDeliveryWindow`, count heights but mean time.
