# One model for every flow limit

## Problem

The limits of [overload-control](overload-control.md), [forwarding](forwarding.md), [bare-quorum](bare-quorum.md) and [client-fairness](client-fairness.md) were each added after one failure on the fleet. An audit found three more, and the simulator could show none of them: it offered three transactions a second, and timed settlement only after the Byzantine validators had stopped.

We first gave it an open loop of clients, costs per byte and per transaction, and validators that vote but misuse their turns. Each row is one seed in five regions with 1 s blocks. Latency ends at the first commit.

| Scenario | Before | After |
|---|---|---|
| 2 of 7 claim 500 transactions and let their round fail; 2,000 tx/s | p99 29 s, 38,428 of 60,000 refused | 6.2 s, none refused |
| 2 of 7 forward 40,000 expired transactions to each proposer; 3,000 tx/s at one node for 7 s | p99 3.7 s | 1.36 s |
| The same with transactions that are not valid yet | 3.7 s | 1.41 s |
| 1 of 4 forwards wrongly signed copies first | Correct proposers left out the originals | None left out |
| 4 of 13 down, a fifth paused for 20 s; 3,000 tx/s | 5,080 refused; below 2 s after 4.1 s | None refused; 3.4 s |

The 6.2 s of the first row are the failed rounds themselves, which only [suspension](faulty-proposers.md) removes. The simulator reproduces the refusals after an outage, but not the fleet's 16 s of recovery: its machines are equally fast.

## What may lower the capacity

| Option | Verdict |
|---|---|
| Count decoded transactions instead of the outline's claim | Necessary, but a proposer can fail with 500 real transactions, or commit a small block late |
| Lower it only when proposers with a third of the power fail | 50 failed rounds at 150 validators. Rejected by arithmetic |
| The maximum of three estimates | Three failed rounds after each overshoot. Rejected by reasoning |
| A floor from recently committed blocks (chosen) | If a block of 3,000 took 400 ms, one of 6,750 fits in 900 ms even if all of that time was cost |

The floor is the proportional estimate that we once rejected as a limit, because it is too low. That is what makes it safe as a bound. It decays by an eighth per block and a quarter per failed round, so a network that really slows down is followed. Above 24,000 it is at most the block's own size, so the estimate near saturation keeps the constants that the fleet gave it.

## Dividing a block

The proposer took transactions in order of arrival, and reserved 1/(4n) of a block for each sender.

| Option | Verdict |
|---|---|
| Drop expired transactions on arrival | Kept, but it fixes only the second row. Without fees, a valid flood costs nothing more |
| Reserve 1/n for each sender | Blocks of up to twice the limit, and the busiest correct node still starves |
| Let a sender take a part of what is free | Eight flooding senders that come first leave a few percent |
| One queue per sender, lowest usage first, with capacity released over time (chosen) | Fixes the third row, which the drop on arrival does not touch |

Fair queues alone do nothing, because streamed segments cannot be taken back: a flood would fill the block before the others' batches exist. So half of the block is released during the last second. Steady load below the capacity never meets that limit.

Copies are detected when a transaction is selected, not when it arrives. Otherwise a faulty sender could put a correct copy at the end of its own long queue, and so hide the original.

## After an outage

A node cannot tell the backlog of an outage from the start of an overload by its queue. We considered refusing only while the queue grows, but retrying clients make it grow in both cases. Allowing five full blocks in every case would queue 45 blocks at ten times the capacity. The node does know that a height exceeded the 5 s bound, so only then does it allow six more.

The first block after an outage or a leaderless block cannot be streamed. It now has the fifth of the limit that a later round has, for [the same reason](bare-quorum.md#later-rounds-and-slow-relays).

## The backlog of a failure with a bare quorum

On the fleet, 49 of 150 validators were paused at 10,000 tx/s, the proposer among them. There is one run of each release.

| Release | Blocks after the pause | Slowest receipt |
|---|---|---|
| 3 | 2,017 in round 1; 15,078; 11,117; 28,557; 12,147 | 8.3 s |
| 4, before this section's change | 7,600 in round 1; a second failed round, then 3,343; 18,962; 30,747; 35,028 | 11.0 s |

Blocks of 10,000 with spare voters had justified a capacity of 38,000. After a failure, blocks of 30,000 to 38,000 had little time to stream. Their proposals arrived after 550 to 670 ms. The slowest machines, about half as fast as the proposer, then needed about 300 ms for signatures, 350 ms for execution and 400 ms for hashing. In the second failed round, 4 of the 101 had not prevoted at the timeout. All 101 reported that correct proposer, and 87 reported another one as late.

| Option | Verdict |
|---|---|
| Halve the capacity at the first commit by a bare quorum | Too late: the paused validators had voted at that block's parent, and the next block is already being streamed |
| Halve the limit whenever votes at the parent are missing | In a healthy network they are in flight while the next block streams |
| A fifth of the limit after a failed round | 7,600 is below the load, so the backlog grows |
| Half of the capacity if votes are missing after a failed round or a bare commit; each block within the budget proves up to a quarter more (chosen) | 19,000, then at most 23,750. The fleet committed 18,962 in round 0 |

Only the last was built, and it has scripted tests but no fleet run yet. By calculation, the 33,000 waiting transactions drain in three or four blocks.

With a bare quorum, validators no longer report a late block, or the failure of a block that they prevoted or are executing. The cost is that faulty validators with over a quarter of the power can withhold their votes to obtain that exemption. A missing block is still reported, and so are omissions from a punctual one.

## Real processes

`benchmarks/flow_control.sh` on one machine of 32 AMD EPYC cores, over loopback, with `GOMAXPROCS=2` for each validator and three cases at once. Each cell has three checked runs, which precede the correction in the first item below. Release 4 also differs in its API and elsewhere, so the overload row is not this change alone. Nothing was run on the fleet.

| Case | Release 3 | Release 4 |
|---|---|---|
| `outage`, 13 validators, 3,000 tx/s: lines refused as `overloaded` | 54,586; 0; 177 | 0; 0; 0 |
| Seconds from the quorum's return until p99 stays below 2 s | 8; 2; 2 | 1; 1; 1 |
| `overload`, 4 validators offered 450,000 tx/s without retry delays: committed tx/s | No result within 100 s; 63,000; 62,500 | 82,200; 81,400; 85,800 |
| Offered 70,000 tx/s, including the backlog of the step | 62,900; 74,100; 73,200 | 75,300; 74,200; 74,400 |

No overload run with a result failed a round. We did not find release 4's peak on that machine, and 450,000 tx/s is only 5.5 times what it committed, so these runs do not establish 90% of the peak at ten times the capacity.

## Wrong guesses

- We let every block prove up to three times its size, and only halved after a failure. On a simulated slow link, a streamed block of 3,573 then proved 7,300, which failed twice. Under a backlog a block now proves only its own size, and a failure cuts below the failed size as before.
- With four validators the flood cost only 0.3 s, because a sixteenth of a block was reserved for each. It needed seven validators and skewed load to show.
- A pause between two rounds caused no refusal. The pause had to follow an outline.
- Both versions first seemed to need 11.4 s after the outage. Clients were retrying at the validators that stayed down.
