# A block's time is a fixed delay plus a cost per unit

## Problem

[Release 4's estimate](flow-control.md) scaled a late block down in proportion, as if all of its time were cost. One slow member of an exact quorum adds a second that no smaller block removes, so blocks shrank to 500 transactions and clients were refused. Its limits also counted transactions, whatever their size.

| Case, one run each | Before | After |
|---|---|---|
| `VALIDATORS=4 benchmarks/flow_control.sh slow-disk`: 300 ms per fsync, 3,000 tx/s | 59% refused; 1,070 tx/s | None refused; p99 3.4 s |
| The same with 400 ms | 1,104 tx/s | None refused; p99 4.8 s |
| Simulated: 150 validators, 49 down, one slow disk, one half core; two seeds | p99 21 and 24 s; refusals | 5.7 s; none |
| Simulated: an exact quorum with 400 ms more latency | p99 31 s; 83% refused | 5.5 s; none |
| Simulated: a validator sends each node 200 proposals of 76 kB as a follower's batch | p99 6.6 s | 1.3 s |

These gains are the estimator's and the units' alone. [Forwarding at the outline](#forwarding-again-at-the-outline) then took the third row to 3.8 s.

## Separating the two terms

Blocks of one size cannot separate them. Worse, a slow block makes the next one larger, so size and duration correlate without any cost. We compared estimators in a closed loop with 200 ms of noise and 50 seeds, which is now `closed_loop_test.go`.

| Estimator | Worst backlog when the delay jumps at 20,000 tx/s | Most failed rounds in 300 at ten times the capacity |
|---|---|---|
| A line through the last two blocks of clearly different size | 93,000 | 8 |
| A Kalman filter on the difference from the mean of the last few blocks | 153,000 | 0 |
| The same on the difference from the parent (chosen) | 0 | 0 |

The line turned noise into capacity. The mean kept a quarter of the jump for the next block, which was the larger one. The chosen filter commits 97% of the peak or more in that loop.

- **Local cost alone** was rejected by reasoning: it cannot see a slow link.
- **Recovery.** From the minimum capacity, the backlog took up to 99 blocks to drain, because the variance shrank although each step was clamped. Raising it after a large step made that 8.
- **Probing.** Full blocks have one size, so every thirteenth has half of it. We first probed while the variance was high. That stuck at the half size, which is constant too, and halved the throughput.

## The first large block

Small blocks measure no remote cost, and a faulty proposer controls their duration. The capacity is then a guess from local execution.

| Guess | Result |
|---|---|
| Twice the execution time per unit | On the fleet, a step to 50,000 tx/s got a block of 25,000. A unit took 7 to 20 µs in blocks of 3,000, and 4 µs in blocks of 50,000 |
| The execution time | 5 of 16 seeds failed on the slow link below |
| The same less 8,000 units, at least half (chosen) | 1 or 2 of 16 |

With the second, four local validators with `GOMAXPROCS=2` took a step from 3,000 to 60,000 tx/s with no refusal and a p99 of 1.63 s. The final code refused none either, but had a p99 of 6.9 s on a machine with a load average over 50. A repetition of both at a load average of 80 overloaded both, so a regression is not excluded.

## One block limit, and what it cost

The limits for a bare quorum, for the height after an outage and for the backlog of an outage are gone, and a crashed proposer lowers nothing. That removed release 4's cautious first block too. We found the loss by running `TestTransactionsKeepSettlingUnderOverload` (2 MB/s links, a backlog of ten blocks) on 16 seeds, because its own seed passed and failed by chance.

| Cause | Change |
|---|---|
| Pulls every 250 ms added copies to a saturated link | No pull while shards arrive |
| A block that the link had starved looked idle, and doubled the capacity | No growth while transactions are left behind |
| The next proposer's link carried only batches, so it saw no failed block | Received batches count, up to the outline's size |
| A block of 9,000 that took 2 s excused a failure of 5,600 | Only blocks decided within a second do |
| After an outage, 44,000 transactions were sent at the cutoff, and failed | The limit follows the time to stream. Recovery took 2.6 s instead of 8.7 |

**Release 4 is still better here:** it passes 16 seeds, and this design 14. In the other two, a payment waits over 20 s.

Two attempts were wrong. Trusting the outline's count let a proposer that withheld its block lower everyone's capacity: p99 11.1 s against 8.0. Counting excluded transactions as a block's size raised the failures to 8 of 16.

## A follower's transactions

A validator's batch is no longer adopted, and a follower's passes the admission policy. Applied strictly, that policy starved payments in two random schedules: the follower keeps what its upstream refuses, and cannot tell the client. So 64 such units are adopted per follower and height.

## Forwarding again at the outline

A miss was known at the commit. A late proposer closes the next block at that moment, so a miss cost two blocks. The outline shows it one voting round earlier. Simulated p99 in ms, with 25 validators in five regions; the second row also has compression and fewer probes:

| Block interval, ms | 150 | 200 | 250 | 300 | 1,000 |
|---|---|---|---|---|---|
| At the commit | 946 | 908 | 917 | 696 | 1,313 |
| At the outline (chosen) | 690 | 668 | 643 | 669 | 1,315 |
| Also timing the next batch by the outline's block time | 778 | 748 | 643 | 678 | 1,313 |

We expected the last to help. The proposer probably waited for late last batches, and so took more.

We also removed the rule that sends a transaction to every proposer after two misses. It returned, for any miss: behind a slow link, each miss is known too late.

## Validators that return

They got a block up to three times: as shards, as a pulled body and as a download. Now they get no shards until they announce their arrival, and pull nothing while they download. In the simulated fleet at 10,000 tx/s, with two seeds, the p99 at the return of 49 fell from 2.36 and 2.17 s to 2.01 and 1.90 s after a pause, and from 2.02 and 1.84 s to 1.78 and 1.72 s after a kill.

Blocks are served at 8 MiB/s only while the quorum is bare. As a constant, that would limit a replay from three peers to about 40 blocks/s.

A returning validator once proposed at the first height that it reached, beside the chosen proposer, and two rounds failed. It now withdraws its offer while it is behind.

## Two limits that relaxed tests hid

A review ran the stricter forms of the tests that changed with this model. Two failed, until [capacity-filter](capacity-filter.md) replaced the estimator.

- **Two failed rounds in a row cut the capacity to an eighth, at a size that commits.** `faulty_proposers.txt` lost `repeat=2` from `fail-round decoded=3000`. With it, the capacity falls from 96,000 to 12,000; release 4 kept 38,000. The first failure decays `timelyUnits` to 2,250, so the second block seems too large. Two consecutive faulty proposers can cause this.
- **A flood delays payments at the simulator's usual link speed.** `TestFloodOfMoreThanABlockDisplacesNoPayment` has a p99 of 1.62 s at 2,000 tx/s and 1.67 s at 3,000 with 10 ns per byte. With the usual 30 ns, they are 2.76 s and 1.74 s, above its limit of 1.7 s. The simulated link's single queue for all senders may explain it; this was not measured on real sockets.

## Not established

On real processes we did not reach ten times the capacity: the runs at 600,000 tx/s did not finish in 75 s. Offered 60,000 tx/s, four validators with `GOMAXPROCS=1` committed 34,300, 50,300 and 49,000 tx/s, and release 4's code 32,600, 49,400 and 47,500 in the alternating runs. We did not profile why the cheaper transfer gained so little on that machine.
