# The simulator, and the bugs that it found

## Problem

The Spin models cover the voting rules. The replica around them (dissemination, disputes,
signals, the handshake, catch-up) had met faults only in a few runs of real processes, at a
minute each and never twice alike. `docs/simulator.md` describes the result.

## Decisions

These were decided by reasoning; the rejected options were not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Signatures | Real: 0.5 CPU-s per small schedule, 140 at 150 validators | A stub needs a hook in `protocol`, and hides every bug about bad signatures |
| Byzantine validators | The production replica behind a message filter that holds the key, and twins | A separate attacker must be kept in step with every message that the protocol gains |
| Safety check | On each vote, assuming that Byzantine keys signed everything | Comparing commits only: a broken lock forks only after several more rare events |
| Durability | Crashes inside events, and opening the durable part of the disk as a vote leaves | Crashes between events alone never fall between a send and its fsync |
| Fault mix | A random subset per schedule | With all faults at once a quorum is rarely online for 5 s, so the bound is not tested |
| Who is online | Derived from the injected faults | The node's own mode: a validator stuck in `starting` would excuse itself (bug 4) |
| Regressions | Scripted scenarios | A seed means another schedule as soon as the replica sends one more message |

## Bugs

None forked the chain or lost an acknowledged transaction. Each has a test in `scenario_test.go`.

1. **One faulty proposer could stop correct ones** (first 40 seeds). It proposed a transaction
   twice and disputed its own block. The next proposer executed the undisputed subset and took
   the error for a storage failure. A subset now comes only from a block that executed locally.
2. **One faulty proposer could censor any transaction** (first 40 seeds). A transaction was
   excluded for 30 s once more than a third of power disputed it, but every correct validator
   disputes a falsified result. Exclusion now also needs prevotes of more than a third.
3. **Resends slowed down with the timeouts.** After ten minutes of lost prevotes no block
   followed within 5 s of the network's recovery. The first script passed by luck, because its
   outage ended late in a round; it now ends at three points. Votes are resent every second.
4. **The last height of a validator set waited for the next set** (1 of 675 seeds). A restarted
   validator needed handshake replies from a quorum of the set two heights ahead. Only the
   fence needs that bound, so with an intact record a quorum of the current set now suffices.
5. **A wrong clock blocked an upgrade until the next restart** (2 of 14,500 seeds). A readiness
   signal sent with the clock hours ahead could neither commit nor expire, and no second one is
   sent while one is pending. Its expiry now comes from block time.

One of those 14,500 seeds was the checker's error. A formerly Byzantine validator honored a
timeout that it had forged for a future height, and was counted as online there.

## The first large soak

100,800 small schedules at e1ae492 gave 20 violations, none of safety. The seeds replay only
at that commit. Fifteen came from three bugs, each with scenarios in `recovery_test.go` that
fail without the fix.

6. **An outdated status blocked upgrades indefinitely** (6637886, 6658078, 6658328, 6694895; a
   failed round in 6636600). A status is sent once. If the offer to propose was lost, or a copy of
   the status before it arrived later, that peer never counted the validator as ready. A copy of
   the first status now withdraws nothing, and a validator that votes without an offer is asked
   again after each commit. A periodic broadcast was rejected: it adds messages to healthy heights.
7. **A false handshake height outlived its sender's repair** (6700540, 6726546). Only the first
   reply counted, so a restarted validator that needed that peer never voted. The lowest now counts.
8. **Refusals were taken for a slow network** (a wrong clock: 6653845, 6666847, 6676210, 6680416,
   6681995, 6712661, 6732880; disputes of under a third: 6667221). In a bare quorum one member
   prevoted only the empty block, and each such height added 500 ms to the timeouts. They now rise
   only if a quorum offers to propose and disputed nothing. The clock is also measured after each
   failed round, so a wrong one withdraws its offer within the height.

The first guess for bug 8 was `firstRoundAllowance`. No violation had unraised timeouts, but
the allowance did add to the first increment: 4.82 s of timers after an empty block. The
increment now replaces it, which took the scripted gap from 5.25 s to 4.85 s; without an
increment it is 4.29 s. Shortening round 1 instead would have left the timeouts
rising, and given a loaded network 900 ms to recover.

Five violations were the simulator's errors:

| Seed | Cause | Change |
|---|---|---|
| 6671422 | A defective node diverged while draining, so the operator did not wipe it | The operator also reads the divergence report |
| 6690190 | Uneven powers put the "40%" defect on under a third. With one more wipe, over a third lost their disks and stayed fenced | Those hosts count toward the faulty third |
| 6704572 | Peers kept returning a vote forged for a far height, which rightly stopped its repaired signer as a duplicate key | The repair removes such votes from its handshake replies |
| 6644374, 6663349 | A bare quorum needed a defective validator to prevote a locked block that it had rejected | It is not online at that height |

One check was narrowed for the new scenario of bug 8: a bare quorum with a wrong clock commits
only empty blocks, so that validator does not count for `settlement`. Letting it follow the others'
prevotes was rejected. From inside, two right clocks and one wrong look like two wrong and one
right, and a block time that is hours ahead cannot be undone.

## The soak at dc32ad4

113,184 small schedules and 29 at 150 validators had no safety violation. The small ones had 14
liveness violations; the longest gap at 150 validators was 3.09 s. No check was changed.

| Cause | Seeds | State |
|---|---|---|
| `nearQuorumAllowance` extended round 0 to 2.5 s, and the round still failed | 21632058, 21650941, 21701723, 21740848, 21742166, 21751540, 21791163, 21890488, 21950900 | Fixed below 50 validators; a limit from 50 |
| Two rounds failed with raised timeouts: rounds 6 and 7, or rounds 0 and 1 after a slow height | 21680670, 21980131 | Unfixed |
| Two of four validators were defective and a third was wiped repeatedly. Five blocks in a row were empty, apparently because the remaining one cannot exclude a transaction alone | 21790292 | Unfixed |
| `PlanRequests` stopped at the first height without a free source, so lost requests above it never expired and kept the best peer busy | 21810108 | Fixed: all requests expire first |
| The simulator counted a defective validator as online although it had rejected the locked block, because one partitioned host had committed that block. No quorum was online | 21710260 | Unfixed, in the check |

The first guess for the nine was that the allowance also applies once a prevote quorum exists.
Excluding that case made four pass, but only by changing their schedules: in all nine the
prevotes were just short of a quorum, in seven at exactly two thirds of power, such as 4 of 6.
The allowance now needs 50 validators, where 2% of power is an average validator. Larger sets
are unchanged, so 100 of 150 prevotes still get it. Subtracting it from round 1 would keep the
bound for them too, but leave that round 500 ms; this was not tried.

## Closing those cases

| Seeds at dc32ad4 | Cause | Fix |
|---|---|---|
| The nine, 21680670, 21980131 | The bound was a sum of constants | A deadline for round 1, and extensions only while a round can commit: [round-changes.md](round-changes.md) |
| 21790292 | The guess above was wrong: without an exclusion, the undisputed subset should still commit. But it held a transfer that both sides had failed for lack of funds. Without the disputed transfers it succeeded, and was disputed in turn | A subset omits failed transactions that follow a removed one on shared keys. Omitting all that share a key would starve a busy account |
| 21710260 | The check | A defective node that rejected a committed block is not online |

The first version of that last change also exempted the node from `catch_up`, so a replica that never
stopped as diverged went unnoticed. A review found it; `divergence_never_reported` now guards it.

Further soaks, now with a `high_latency` fault, found three more cases. Each has a scenario that fails without its fix.

9. **A commit learned in a later round started the budget too late** (36700506, 5.01 s).
10. **A rolled-back validator confirmed a version that it no longer ran** (38502450). It had stopped
    between recording and sending the prevote, and the older release sent it. It is now withheld.
11. **A returned precommit did not reveal a restore** once the validator had signed a later step.
    This was found while reading a `locking` report (32502126, on the build with fixed increments).
    In that schedule no peer ever returned the forgotten precommit, which is the documented limit;
    the check had taken a returned vote that the backup held for a report. It now tracks which votes
    each backup lacks, and so also enforces the votes that a backup holds, which it had excused.

The earlier changes to the checks were reviewed again. Each follows the fault model, but two hid
limits of the product that were not documented: a bare quorum with a wrong clock settles nothing,
and one with a defective member cannot commit a block that this member rejects.

| Code | Schedules | Violations | Longest gap |
|---|---|---|---|
| Six builds during this work | 61,729 small | Cases 9 and 10 | 5.01 s |
| 8758747 | 68 at 150 validators; those still running at the end were discarded | 0 | 4.24 s |
| ec638b0 | 15,807 small | 0 | 4.70 s |
| b011387 | 104,000 small | 0 | 4.70 s |
| b011387 | 102 at 150 validators | 0 | 3.70 s |

The run of b011387 took 57 minutes on three 8-core machines. Its seeds were 32,000 from 40500000, 34,000
from 40600000 and 38,000 from 40700000, and at 150 validators 34 each from 41500000, 41600000 and 41700000.
The small schedules had 5,372,216 heights and the large ones 5,169. In the small ones every fault occurred at
least 8,000 times, and every Byzantine action at least 20,000 times. They held 145,789 activations, 33,396
validator set changes and 1,227 released locks. The rarest branch, a commit first seen during recovery,
occurred 154 times.

## False violations beside release 5

The first 10,000 or so schedules of release 5 reported four violations, all caused by the simulator:

| Cause | Change |
|---|---|
| A planned power loss fired late, and kept its downtime of over 20 s after the fault phase (two schedules) | The downtime ends with the fault phase |
| After a change of the set, the online hosts were a quorum of the next height but could not obtain its parent | They must hold the parent or be its quorum, and the bounds run from then |
| The delays of a partition and of a slow link added up, and held a lane for seconds after both had ended | They still add up, but only until the later fault ends. Applying only the longer one was tried first, and shortened the delay more than necessary |

## Injected bugs

In the first full run of `make mutations` all 23 bugs were caught: 18 within 40 seeds, the slowest at
seed 708. At first three survived 250 seeds:

| Survivor | Likely cause | Change |
|---|---|---|
| Transaction signatures unchecked | The wrongly signed copy was often of an inactive transaction, and rejected for that | Copy an admitted transaction |
| Bug 1 restored | Other Byzantine behaviors displaced the forged proposal | 8% of schedules only forge proposals |
| Timeouts of a third not joined | No quorum depended on a validator many rounds behind | The `quorum_exchange` fault, in whose first run bug 4 appeared |

## Open: overload on a slow link

The overload scenario releases a backlog of 20,000 transactions on 7 validators. With 2 MB/s
of ingress per host every height settles transactions while the backlog lasts, although five
in a row need round 1. With 1 MB/s and cheaper execution, two heights end empty and the next
exceeds 5 s. The block limit is estimated from execution time alone, so forwards fill the link
for seconds, and each empty height adds 500 ms to both timeouts although blocks could still
shrink. The model's single queue per host is harsher than TCP. The scenario also passes
without the forwarding limit and without halving failed blocks, so it pins neither.

## The soaks of release 5

About 25,000 schedules on five commits during the work found these cases. None concerned safety.

| Seeds and commit | Cause | Change |
|---|---|---|
| 161742473616587 at 0c0432c; 802000654 with collectors at 9187927 | Four validators all had to have voted at the parent of an upgrade's height. One that sees the commit before it has saved the block casts no vote, and that postponed the upgrade five and four times | A vote at any of the last three heights counts |
| 805005119 at db457e1 | A validator upgraded from release 1 behind a cut link. The session with its old process had no routing, and kept its peers from opening a tunnel | A silent session yields to the tunnel |
| 802000733, 802000914 with collectors at 9187927 | Nothing tested the idle links of a large set | They are probed on demand. Two more schedules failed before that change; one had the same cause, and one was not traced |
| 801001684 at 9187927 | The simulator charged CPU time for the transactions that a forged outline claimed | It charges only for those that exist |
| 801002018; 802000648 with collectors, at 9187927 | The simulator applied a planned power loss to the next process | It ends with its process |

103,525 further schedules ran while the last fixes landed, so **no single commit has passed 100,000**. About 25,000 more were lost with their machines.

| Code | Direct votes | Violations | With collectors | Violations |
|---|---|---|---|---|
| 4295eb6 | 33,889 | 2 | 1,264 | 4 |
| e7e93a3 and d6f30f2 | 1,757 | 0 | 2,994 | 3 |
| 62fd7cf with 93e38e2 and 3dc4c4c | 24,070 | 0 | 1,710 | 1 |
| 3dc4c4c | 26,711 | 3 | 3,019 | 0 |
| 32d0d89 with 8320196 and 9c5009e | 8,111 | 1 | | |

All but the first below exceeded the bound of 5 s.

| Seeds | Cause | State |
|---|---|---|
| 8194906842 | A start lost power while its new signing record was not yet bound to its file. A backup of that state was restored undetected, and gave a false handshake reply | Fixed: the file is bound before its rename |
| 81325002365, 811009596 | After one timeout in round 1, the others waited for a validator that was dead or losing messages | A validator that missed the round change no longer counts. Both seeds pass, but we did not show that this removes the second cause |
| 8194904779 | With slow disks everywhere, the leaderless round took 1.3 s | Fixed: it begins 300 ms earlier on a slow disk |
| 822001827 | Two cuts of many links, 0.5 s apart, in a bare quorum with slow disks | **Unfixed** |
| 8191702658 | The check counted a wiped newcomer as a relay before it had replayed its own admission | The check was corrected |
| Four from 812000015; 815000512, 815000255 | Tunnels opened late, and relayed votes slowed the leaderless round | Pass after ef5672f and baa0ba5 |
| 815000348, 818000591 | Cut links with collectors; the second was not traced | **A documented limit** |
| 830000268, of 300 later schedules at 386fde6 | 5.01 s after cut links with collectors; not traced | **Open** |

We briefly took an out-of-memory error for a runaway schedule. It came from our own limit on virtual memory: a soak maps up to 32 GB and uses 4.
