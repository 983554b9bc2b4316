# Lanes under faults

## Problem

On [150 machines](lanes-on-the-fleet.md), a pause of 49 validators caused receipts of 6 and 10 s, and refusals. The simulator showed neither. [Several scenarios](scenarios-on-lanes.md) were worse on lanes than on segments, and a preferred region could delay payments by 10 s.

## What the fleet's data show

The sources are each client's latencies by second, each validator's timelines, the logs and the lane metrics of fleet B.

| Observation | Cause |
|---|---|
| Heights took 1.2 to 2 s. The median validator prevoted within 100 ms of the proposal, and the slowest after 0.6 to 1.3 s | A bare quorum waits for machines that lose 0.7 core. A late height has passed its cutoff, so its proposer announced no prefix, and the slow machine idled while votes travelled |
| Blocks held 17,280, 650 and 26,344 transactions in turn | The windows held 1.7 s of traffic, and two heights took longer. Origins took the full windows for overload, and kept only 128 free slots |
| The complaints reached a quorum 0.6 and 1.1 s after the cutoff, instead of 0.45 | The last ones came from the slowest machines, which measure a longer timeout and restart it at each stall |
| A few payments of us-west took 10.2 s, until their term closed | Inferred: they were echoed behind a gap of a paused owner, and an origin waited for 13 blocks, which it assumed to take 1.3 s |
| Clients of the failed regions were 150 to 250 ms slower than the others in the first second | The SDK's failover is not the cause, and did not change |

## Reproduction

`faulttail --slowdown 10` makes every tenth machine 2 to 10 times slower, charges early execution, and moves the clients of the failed nodes to three others. It shows the refusals, and receipts of 3.0 to 3.8 s. It does not reach the fleet's 6 s, because its machines are slow but steady.

Thirteen real processes, of which two ran for 13% of the time, showed the alternating blocks and 3.0 s, but no refusal. On that shared machine, runs before and after differed by less than their noise: 2.99 and 2.91 s with 1 s blocks, and 2.04 and 2.46 s with 100 ms.

## The changes for a failed third

Simulated with `--validators 76 --failed 25 --regions --prefer --discount 58 --outage 7s --load 11s --slowdown 10`. A refusal is a node's first answer, which the SDK would repeat elsewhere.

| Slowest receipt, s; refusals | 1 s blocks | 100 ms blocks |
|---|---|---|
| Before, seeds 0, 2 and 4 | 3.84, 3.04, 3.50; 0, 1,000, 540 | 1.89, 1.88, 2.34; 0, 540, 0 |
| After, the same seeds, without overlapping heights | 3.56, 2.61, 2.62; 0, 0, 180 | 1.79, 1.42, 1.64; 0, 20, 40 |
| Final, with overlapping heights, seeds 0 to 5 | 2.58 to 3.58; 0 to 220 | 1.94 to 2.19; 0 to 40 |

The second row still had the two rules that were [withdrawn](#what-failed), so the table does not say whether they or the overlap cost the 0.4 s with short blocks.

Each change alone was measured by switching it off in the final code, on seed 4 only. With all of them, that seed's slowest receipt takes 2.67 and 2.17 s.

| Without | 1 s blocks | 100 ms blocks |
|---|---|---|
| Joining the complaints of a majority | 3.01 | 2.17 |
| The standby's prefix | 2.91 | 2.15 |
| Prefixes after a passed cutoff | 2.66 | 2.23 |
| Windows that grow while a block is late | 2.67 | 2.16 |
| Sparing lagging owners and relays | 2.67 | 2.17 |
| A full batch on trust, and the allowance without a stated limit | 2.69 | 2.04 |
| Asking a silent holder's region last | 2.55 | 2.00 |

Only the first two gain clearly. The last is worse on this seed, and needs more seeds or removal. The simulated heights stay under a second, so they do not fill the windows as the fleet's did.

The fleet then ran these changes, with the two withdrawn rules and without those to the admission, once and on other machines, without AVX-512. Nothing was refused. The slowest receipt of the pause and of the kill took 2.73 and 2.65 s with 1 s blocks, and 2.99 and 2.18 s with 100 ms blocks.

Two further changes have no effect on those seeds. An origin counts both blocks and time before it leaves an owner, and sends again what a stopped owner has stranded. And a validator extends the pause of its offer while it catches up: on one seed, 25 preferred validators returned just as a pause from their old height ended, three proposed at once, and receipts took 5.02 s instead of 1.40.

## The other regressions

| Scenario | Before | After | Change |
|---|---|---|---|
| Faulty validators send to a subset | A correct one pauses on 31 of 40 seeds, and is suspended on 1 | Neither on 24 and, later, 12 seeds | A batch that arrives up to 500 ms after the decision is no lag. The suspension is too rare to call fixed |
| A peer floods | Refusals on 6 of 12 seeds | None on 16 in three cases, and on 1 in the fourth. The p99 still exceeds 1.7 s on 2 to 9 | An origin waits a second longer unless an owner states a limit. A sole region spills to its standby |
| Outage of 20 s | 7,000 to 11,100 refused | None on 16 seeds | The allowance grows with the outage |
| Large backlog after a partition | No payment for 5 s on 1 of 4 seeds | On none of 16 | The block after a leaderless one is small |
| Round trips grow by 800 ms | 3 to 18% refused on 40 of 40 | Up to 1.5% on 10 of 40 | The same allowance, and jitter no longer counts as queueing |
| An owner feeds long chains | 3.3 failed heights in a run | 0.3 | Gaps go to the last supplier. A delayed block suffices for a suspicion, and origins avoid suspects |
| A needed link of 1 Mbit/s | Typically 90 tx/s in the worst 20 s | 30 to 330 | A leaderless block lowers the limit of the lanes, and does not count toward sending again |
| A needed link of 2 Mbit/s | Heights fail 10 s after a burst on 1 of 48 seeds | On 9 of 32, and later on none of 200 | [No request for a batch that is still queued](#requests-for-queued-batches) |

## Requests for queued batches

The regression at 2 Mbit/s was real: on seeds 0 to 95, `TestBlocksAdaptToTheSlowLinkOfANeededValidator` failed once at 3ecd1b5f and 30 times at 08305f49. On 36 seeds it failed twice before 7368bf4e, and nine times with it.

In the trace of seed 9, origins now admit the whole burst, of which they had refused a tenth. That backlog outlasts a term, and the next owner cuts 80 batches in 0.7 s. The slow validator requested 45 of them 240 ms after the proposal, although they were queued on its own link, and most of them twice more. It received 668 copies of batches, against 442 before, and a block of 869 transactions failed behind them 4 s later. The measured queueing did not delay those requests. We infer that it was low because it is the least delay of the lanes of a region, and a lane that opens during congestion takes that for its empty path.

| Option | Verdict |
|---|---|
| Refuse more again | It would undo the gains above, and hide the duplicates |
| Delay requests by the lane's own transit time | An owner can falsify its stamps, and delay every pull by 1.5 s. Not built |
| Restart a request's timeout with each batch from its holder | A faulty relay sends batches all the time. Not built |
| While a lane with five or more gaps keeps arriving, request only the tip of a range (chosen) | The reply queues behind the batches that are on their way, so the gaps that remain after it are real. A faulty owner gains one round trip |

With that change alone, the scenario fails on none of seeds 0 to 199. On 24 seeds each, the scenarios of faulty owners and relays fail as often as before. At 1 Mbit/s, the throughput is too low on 18 instead of 23, but over a minute of payments stays pending on 11 instead of 6. At 0.5 Mbit/s, it is too low on one instead of none.

## The SDK's share of a failed third

On the third fleet, with 100 ms blocks, the pause caused a gap of 1.8 s and two heights of about 0.8 s. These are the slowest receipts of the payments that were scheduled in its first second:

| Clients' region | Its validators | Slowest receipt, s |
|---|---|---|
| eu-west, eu-central, asia | Running | 2.3 to 2.4 |
| us-east | All paused | 3.0 |

Leaving a silent node therefore costs about 0.6 s, which is the SDK's timeout of 500 ms and a longer path. Without any failover the slowest receipt would still exceed 2 s. A node sends a heartbeat every 150 ms, and these machines lost up to 0.8 core to other tenants, so we expect a shorter timeout to move clients from working nodes. It is unchanged. The failed round and the two slow heights stand in the way.

## Censorship

The detector of a [faulty preferred region](faulty-preferred-region.md) gained one block for each detection. Now a quorum that shares a detection lets the standbys propose for 10 s, and then four times as long. With short blocks, the slowest receipt is under 5 s on 20 seeds, also if the region excludes transactions, and under 2 s after the second detection. No rule of the protocol changed.

A single proposer that omits everything is still not suspended with short blocks. It costs one block. Tips need a round trip and a pull before the cutoff, and no batch waits that long, so a report could not tell it from a proposer that a faulty owner has skipped.

## What failed

- **Avoiding a region whose batches have stopped, and any lagging owner.** Both helped the failed third, and passed every scenario. Under overload at 25 Mbit/s they lowered the goodput from 23,000 to as little as 12,600 tx/s, because full links look the same. Conditions on the measured queueing did not prevent that. The first rule now only withholds credit, and the second needs a bare quorum. No scenario covers that overload.
- **Acknowledgements from a needed validator with a slow link**, with a window at each owner. A stall at the end of the acknowledgements made origins send again, and a new lane had no window. The worst period stayed near zero.
- **A bypass that one validator could keep up alone.** As proposer it timed out of its own round, and was suspended.
- We expected that 350 ms after the cutoff every timer had expired. With a bare quorum, the longest of 101 counts.

## Real processes beside release 5.1

One run each, with the reference round trips and an MTU of 1,500.

| | Release 5.1 | Release 6 |
|---|---|---|
| 25 validators at 100 Mbit/s upgrade from 5 to 6: p99 at 3,000 tx/s, and in bursts of 10,000 during the upgrade and under version 6 | | 1.46; 1.76; 1.39 s, with no refusal or failed round |
| 13 validators at version 5 and 50 Mbit/s, 25,000 tx/s offered: goodput; longest gap | 5,721; 8.0 s | **4,457**; 4.9 s |
| 8 of 25 misuse their turns, and at version 6 also lanes and relays: p99 at 3,000 tx/s in the first minute, and afterwards | 5.64; 1.41 s | 2.48; 1.52 s |
| 8 of 25 are down, one needs 300 ms for each fsync and one has half a core: p99 | 2.42 s | 2.01 s |
| Asia is cut from Europe: p99 | 1.46 s | 1.47 s |

The last three rows refused nothing, and the checker found no violation. Release 5.1 ran beside the simulator's suite, which had other cores. Both overloads left accepted payments without an answer; [repetitions](send-queue.md#a-regression-that-was-none) committed 7,300 to 11,500 tx/s and answered all. Earlier runs of the last three rows on saturated processors are void, but in those version 6 refused 42,000 to 145,000 payments beside eight faulty validators, and release 5.1 at most 140. [A flood through the lanes](lane-capacity.md#faulty-validators-on-saturated-processors) is the main cause.

## What remains

- With short blocks, the fleet's failed round still left a gap of 1.8 s, and the next block took the clients that had failed over.
- Faulty relays that drop complaints make a gap exceed 5 s by up to 50 ms on 6 of 200 seeds, before and after these changes.
- A fault just after an outline costs a slow height and then a failed one: 3.6 s with 1 s blocks.
- Three nodes that take over the clients of 25 still refuse a few hundred payments once.
- Owners do not learn of a needed slow link until heights fail.
- On long paths, lanes take two more hops than segments: a p99 of 5 to 9 s against 4.
