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
