# Complaints and heartbeats

## Problem

A validator that has timed out signs nothing more in that round. With 49 of 150 down, one early timer thus fails the round for all. Timeouts had to be long, and a paused proposer cost up to 1.7 s before the round change began.

All figures are from the [fault simulation](fault-simulation.md) of 150 validators, and are ranges over six seeds.

## Design

An expired timer sends an unsigned complaint, and the timeout follows once others agree. That is only a further condition on when a timeout is signed, so the voting rules and their proofs are unchanged, and the pacemaker holds all of it.

| Question | Rejected | Chosen |
|---|---|---|
| Who signs on a third of complaints | Everyone | Only a validator whose own timer is still expired. A late proposal can then save the round, and the others follow signed timeouts anyway |
| When heartbeats begin | At the cutoff. A faulty parent can make the others expect an earlier one, and so fail a correct proposer | At the parent's decision. A proposer that dies early is then suspected at the cutoff itself |
| Silence timeout | 250 ms with heartbeats every 120 ms, which tolerates a stall of only 130 ms. The proposal's fsync runs on the event loop | 350 ms, plus twice the longest recent local stall. A validator with a slow disk withdraws as a proposer |
| The next proposer | Fixed when the round opens, which a late complaint would split | Forwarding starts at once, and the choice may change for 120 ms. The cutoff follows at 230 ms |
| Waiting for slow voters | Only if at most 2% of the power is missing | Once half has prevoted. A later round needs the same validators |
| A leaderless commit by 4 s | A fixed end of round 1 at 3 s. With a 300 ms disk in the quorum, round 1 commits at about that time | 3 s, or 4 s once half has prevoted |

## Results

| Pause of 49 at 10,000 tx/s | Slowest receipt | Longest block gap |
|---|---|---|
| Release 4 | 7.3 to 9.6 s | 2.4 to 3.3 s |
| With complaints, heartbeats and proven routes | 5.1 to 6.5 s | 1.6 to 1.9 s |
| Also with acknowledged votes and the new flow control | 3.0 to 4.0 s | 2.4 to 2.9 s |

The last row's gap is longer because its round 1 takes the whole backlog. We did not measure complaints without the change to routing. On the reference fleet, with cheaper transfers as well, one run gave 3.3 s at the pause and 2.6 s at the return, and no round failed at a return.

## What failed

**A third of complaints was too few for silence.** When Asia lost its links to Europe, 40% of the power heard no Asian proposer. Release 4 failed no round there, because vote repair fetched the proposal. The first version failed rounds in four of six seeds, three in one, with receipts of up to 7.0 s instead of 2.5 s. Silence now needs more than half, and no round fails.

**Complaints prolonged a round that could not succeed.** With a tenth of the links cut and 49 killed, eight validators never saw the first rank's session close, and refused its replacement's block. The round waited for them, and the gap was 4.75 s. A validator now also accepts a block that more than a third has prevoted, and that seed's gap is 1.55 s.

**Beside release 4, round 1 took too large a block.** With half of the validators lacking complaints, a proposer that fails after its outline still costs 1.7 s, which leaves round 1 a second. It took 31,000 transactions and failed, for a gap of 4.5 to 5.6 s on two commits. Its limit now follows the remaining time, and that seed's gap is 3.4 s.

**A live proposer timed out under overload.** At 60,000 tx/s on the reference fleet, four rounds of about 35 ended without an outline, at the usual timeout and each after a parent of 68,000 to 106,000 transactions. One proposer had sent its heartbeats throughout, and was suspended for it. Heartbeats now extend the round as an outline does, and a missing outline is no conclusive failure. The gain was not measured.

**One very slow validator stopped payments for 12.5 s.** On the reference fleet, 49 were cut off at 10,000 tx/s while one of the other 101 could execute only about 6,000. For three heights, 100 validators prevoted and waited for it. The blocks shrank too slowly, because the limits on shrinking came from blocks with spare voters. A bare quorum now discards those. With 40 validators and `--fault straggler`, the longest gap between nonempty blocks fell from between 3.7 and 9.2 s to between 3.7 and 5.9 s. One height still commits empty. Starting every later round with a small block would avoid that, and delay the backlog of every ordinary failure by a block.

**Timeouts rose only after an outline.** A shifted schedule of the slow-worker scenario committed 12 empty blocks in a row, because no proposer got as far as its outline. An empty block without any outline now raises them too, unless it follows an outage.

**Heartbeats delayed the outline.** One that fell on the cutoff added about 15 ms to the p99 without faults. The last one now leaves 75 ms earlier.

**The model check** shows a deadlock if lost complaints are not repeated. We expected another if timeouts did not count as support, but four validators show none: two timeouts already make the others join.
