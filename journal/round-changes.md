# Round changes without nil votes or timeout certificates

## Problem

A new block must commit within 5 s when a third of the validators dies at once, and within 5 s of a quorum's return after any outage. Tendermint spends a propose timeout, a nil prevote, a nil precommit and a precommit timeout on each dead proposer, and walks through dead proposers one by one.

## Timeout votes

One vote type ends a round, and counts for all earlier rounds. Whoever sent a timeout within 120 ms of the quorum is known to be alive, and only those are ranked for the next round, so any number of dead proposers costs one timeout.

The first design also stored and resent the certificate of timeouts that opened a round, so that laggards could follow. It is unnecessary. If a quorum timed out in round r and more than two thirds of power is correct and online, the two groups share more than one third. Those validators have their timeout in the signing record and resend it, and more than one third makes every other correct validator join. Dropping the certificate removed a type whose signatures are for different rounds (so the one certificate verifier could not check it), a durable record and a 7 KB message.

## When to lock

| Option | Result |
|---|---|
| Lock on every prevote certificate seen | Safe and shorter, but not live. With 4 validators a faulty one completes a certificate privately and shows it to one correct validator after that validator's timeout has left. It refuses the next proposal, the other two prevote it, the faulty one completes another private certificate, and so on for ever. Found by reasoning, before it was built. |
| Lock only when precommitting, and allow a precommit after the own timeout | A slow block gets one more message delay to finish, but the same hidden lock returns. |
| Lock only when precommitting, and sign nothing after the own timeout (chosen) | A timeout always carries a certificate at least as high as its sender's lock. The signing record becomes one monotonic triple of height, round and type. |

## Two timers

A missing proposal ends the round 800 ms after the cutoff; a proposal in hand gets 1,300 ms. One timer long enough for a large block would have added 500 ms to every dead proposer.

Timeouts that grow only within a height are not enough. On a network too slow for them, rounds 0 and 1 fail, the leaderless round commits an empty block, the next height starts from the short timeouts again, and no transfer ever settles. So a height that saw two proposals, rejected neither and still ended empty adds 500 ms to later heights and halves the block limit; fast commits take it back. Absent proposers and disputed blocks do not count, so crashes and divergence do not stretch the 5 s bound.

## Keeping 5 s when timeouts grow

The soak at dc32ad4 showed two ways past 5 s: the near-quorum allowance followed by a failed round 1 (5.27 s of timers), and two failed rounds with raised timeouts. The bound was only a sum of constants, so every new allowance broke it.

| Option | Result |
|---|---|
| Cap every round with a proposer at the budget | Not built. A network with 1.5 s of latency would commit only empty blocks, for ever. |
| Scale the timeouts by measured round trips | Not built. It misses a slow disk or CPU on the one validator that a bare quorum needs. |
| Extend by default, and stop on evidence that the round cannot commit (chosen) | With 1.5 s of added latency a height takes 10.4 s, as before, and the first transactions settle after 57 s instead of 91 s. |

Round 1 also got a deadline, so the allowance no longer needs a minimum set size. The budget runs from the node's last vote on the parent, not from its own commit: in seed 21980131 three validators learned of a commit 1.26 s late. A timeout for a committed height is now answered with a status at once.

Random schedules hardly raise the timeouts, so the second rule was tested on a build with the increments fixed at 40, where any round that it fails to end takes 21 s.

| Evidence that ends an extension | Schedules | Over 5 s without Byzantine validators |
|---|---|---|
| Timeouts, silence, split prevotes, an own refusal | 4,500 | 16 |
| Also a validator that is fenced or at an earlier height, or that others take for the proposer while it does not | 6,000 | At least 4; 9 with Byzantine schedules |
| Also an accepted proposal whose proposer has left; round 1 skipped | 9,000 | 2 |
| Also the short timeout for a restarted proposer; other schedules, now with high latency | 9,000 | 2 |

Of the last two, one lost a second validator 3.2 s into the height, and one waited for a validator that lacked a prevote whose sender had since been fenced. Both are documented limits. On that build a Byzantine proposer still costs the whole raised timeout.

With slow workers on all four validators, the share of transactions that settled during the fault was 0 to 96% over 30 seeds before these changes, and 36 to 94% after.

**Shortening round 1 was wrong.** It looked simpler than skipping, since validators can disagree on a threshold. But a round with 25 ms left still produced a proposal, whose certificate formed after half of the validators had prevoted the empty block, and the leaderless round failed. A round with under 800 ms is now skipped. A height can then have only one attempt, so one attempt now suffices to raise the timeouts.

Rounds 3, 6 and so on are never cut. A Byzantine validator can split every leaderless round, so rounds with a proposer must keep recurring with growing timeouts.
