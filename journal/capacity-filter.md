# One filter for the fixed delay and the cost

## Problem

The [first cost model](block-cost-model.md) combined a Kalman filter, the local execution time and a proven size through six clamps, and handled failures apart, with a case for a bare quorum. Two faulty proposers cut its capacity to an eighth, and it followed slow links and slow voters too late. Two relaxed tests hid a part of that.

| Case | Before, e88152f | After, a809bf5 |
|---|---|---|
| Capacity after two failed rounds of a size that commits | 12,000 of 96,000 | 96,000 |
| `TestTransactionsKeepSettlingUnderOverload`, failures in seeds 0 to 31 | 7 | 0 |
| `TestFloodOfMoreThanABlockDisplacesNoPayment` at the usual link speed: p99 of its seed; failures in seeds 0 to 7 | 2.76 s; 4 | 1.56 s; 1 |
| `faulttail --fault straggler --validators 40 --load 16s`, seeds 0 to 7: gap between nonempty blocks | 5.2 to 8.4 s | 4.4 to 4.9 s |

The constants were chosen on those same seeds. On unused seeds from 200, the overload test passed 32 of 32 and the flood test 8 of 8.

## Options

| Option | Verdict |
|---|---|
| Measure the fixed delay as four precommit steps, and average the rest | Abandoned unfinished, without surviving figures. A delay outside that step needed a second delay term and its own probes, and failures still needed a proven size. |
| A Kalman filter of both terms | Rejected by reasoning. A timeout is only a lower bound, and a faulty proposer only adds delay; neither is Gaussian. |
| A histogram filter over 54 costs and 26 delays (chosen) | A late block, a failed round and a local execution are each one likelihood. Ambiguity stays in the state until a block of another size resolves it. |

Three rules remain outside the filter, because its line holds only near the measured sizes: a change by about a factor of two per committed block, a restart at a third of a block that failed by its size, and a half-size block in twelve under lasting overload.

## What each part gains

The closed loop is that of `closed_loop_test.go`, with six seeds. Each row compares two neighboring prototypes, so the rows do not add up.

| Part | Without | With |
|---|---|---|
| Restart at a third: backlog ten blocks after failures that a fixed delay caused | 63,000 to 93,000 | 0 |
| Half-size blocks: failed rounds in 100 under overload | 0.7 to 1.3 | 0 |
| The delay drifts: capacity when the first load adds 150 ms to an idle network's blocks | 15,500 | 96,000 |
| Density 0.02 of the prior's tail instead of 0.006: overload simulation, failures in 32 seeds | 2 | 0 |
| The same: capacity when the first load adds 300 ms | 96,000 | **34,000** |
| A failure after half of the power prevoted is strong evidence: straggler's gap | 5.2 to 8.9 s | 4.4 to 5.6 s |
| The block after such a failure is a twenty-fourth: straggler's gap, seed 0 | 7.0 s | 5.3 s |
| A committed block at most halves the capacity: lowest capacity when a delay of 1.2 s begins with the first load | 884, and the test of a slow quorum failed on that seed | It passes 24 of 24 seeds |
| The sum of the parts of an [early execution](early-execution.md) instead of the fastest, alone on the old estimator: overload simulation | 7 | 1 |

The last row is most of the gain in that test. Because of the bold figure, empty blocks are no evidence. A random search over 14 constants improved its six seeds, but on 30 it scored no better than round values, so those stayed.

## The straggler

The last 0.7 s of the gap was an error of the simulator, which charged an empty leaderless block with the size of the failed proposal. Both columns of the first table have that correction.

Limiting every later round to 4,000 units gave gaps of 4.3 to 4.5 s even without it. But it raised the slowest receipt of an ordinary pause from between 2.3 and 2.8 s to between 3.4 and 4.0 s, so we rejected it.

A faulty proposer can, with precise timing, fail a round after half of the power has prevoted. The filter therefore believes such a failure fully only once in about a hundred blocks.

This does not explain the fleet's gaps of 15 and 17 s. Those [slow validators](slow-validator.md) were many blocks behind when the quorum came to need them, and no smaller block shortens their catch-up.

## The flood

It had four causes, none of them in the estimator.

| Cause | Change |
|---|---|
| The limit fell after the flood had been streamed, so the block was full | Other senders are raised to the flood's level, within the earlier limit |
| The flood delayed the other batches on the link, and took each part of the block as it was released | Senders of more than the capacity get 55% of a block. Giving them the rest at the cutoff failed 3 of 8 seeds |
| The proposer waited 80 ms for the flood's last batch | It does not |
| The next proposer got the parent after its decision, did not vote, and so lost its turn | A decided block is still saved and prevoted |

We first took twice the capacity as the threshold, to spare a correct node with a higher estimate. That passed 7 of the 8 seeds on which it was developed, and 3 of 8 others. The lower threshold alone took the failures from 7 to 1 of 16, and a correct node now forwards at most half of a block without credit. Sharing the simulated link among its senders instead gave 2 of 16; the link was left unchanged.

Dropping transactions that are not yet valid would have passed this test, and left a flood of replays. The simulated link has one queue for all senders, which is harsher than TCP.

## The step to 55,000 tx/s

On the [fleet](release-5-fleet.md#throughput), a step 31 s after the launch was slow for 17 s, and one after 60 s was not. The old estimator cannot explain that: under small blocks its capacity depended only on the last few executions, and it doubled with each block.

Four validators of one core with 10 million balances took a step from 3,000 to 40,000 tx/s, once each. The worst second's p99 was 1.57 s with the old estimator and 1.66 s with the filter 10 s after the launch, and 1.70 s with the filter after 60 s. The filter's capacity stayed above 72,000. So the delay was not reproduced.

On half a core, the first blocks of 26,000 took 900 ms, and blocks of the same size took 100 ms 15 s later, while the capacity stayed above the load. That points to the [first touch of memory](memory-first-touch.md), which also takes about 30 s on the fleet. It is an inference. A later fleet confirmed that the ramp is no limit: its first blocks after a step to 70,000 tx/s held 68,000, 70,000 and 86,000.

## Ten times the capacity: missed

The target is 90% of the peak. Every cell is one run of real processes on AMD EPYC virtual machines, and passed the checker. Rates are in tx/s, from 10 s after the step. The peak is the highest rate of any run with less load.

| Validators | Code | Peak | Offered | Committed | Failed rounds |
|---|---|---|---|---|---|
| 4 on 2 cores, clients on the same machine and up to 19 s late | A prototype of the filter | 40,700 | 220,000 | 16,900 | 5 |
| | Shorter queue, 79f670f | | 220,000 | 28,900 | 3 |
| 4 on 2 cores without AVX-512, clients on another machine | 79f670f | 25,100 | 150,000 | 24,800 (99%) | 3 |
| | About fe27ddd | | 255,000 | 20,600 (**82%**) | 7 |
| 4 on 1 core without AVX-512: `benchmarks/flow_control.sh overload` | 79f670f | | 110,000 | 5,200 | 19 |
| | No copies, about a809bf5 | At least 12,000 | 75,000 | 9,900 and 10,200 (83 and 85%) | 5 and 12 |
| | | | 110,000 | 7,000 (**58%**) | 15 |

We found two causes.

- **The queue.** Each node admitted three blocks of the extrapolated capacity. Saturated proposers never filled a block, so the queues never shortened and held 20 s. A node now admits three shares or three blocks of the initial capacity, and a large backlog counts like a full block.
- **Copies.** A transaction that had missed two blocks went to every proposer, and under overload many do. Ten validators on 5 cores streamed 1.83 transactions per committed one. Without copies under a backlog they streamed 1.17, and committed 18,600 tx/s instead of 18,200. The overload simulation drains about 2 s sooner.

Failed rounds remain. In the logs, a saturated proposer sends no outline or no proposal in time, which counts as its own fault and lowers no capacity. Such correct proposers were also suspended, here and on the fleet. At the step, the signature checks of three blocks' admission also compete with the votes. Pacing that admission is the next thing to try. A [later profile](excess-load.md) found three more causes, and a much higher cost of refusals than below.

Wrong guesses: reading and refusing the excess took about 2% of the CPU time. And three concurrent runs gave a peak of 8,600, against which the target seemed met. An earlier prototype, on 1 core at 150,000 tx/s, failed the checker's bound on block gaps, and a run at 300,000 began before its set-up had ended.

## Costs

- After failures have lowered the capacity, a network without any load needs minutes to restore it, instead of six blocks. Under load it doubles with each block.
- If the cost rises 25-fold and not even half of the power prevotes, four rounds fail before blocks shrink enough. Two faulty proposers look the same at first.
- A stall that fails a round after half of the power has prevoted limits the next four blocks at 10,000 tx/s.
