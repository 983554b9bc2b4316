# One filter for the fixed delay and the cost

## Problem

The [first cost model](block-cost-model.md) combined a Kalman filter, the local execution time and a proven size through six clamps, and handled failures apart, with a case for a bare quorum. Two faulty proposers cut its capacity to an eighth, and it followed slow links and slow voters too late. Two relaxed tests hid a part of that.

| Case | Before, e88152f | After, 79f670f |
|---|---|---|
| Capacity after two failed rounds of a size that commits | 12,000 of 96,000 | 96,000 |
| `TestTransactionsKeepSettlingUnderOverload`, failures in seeds 0 to 31 | 7 | 0 |
| `TestFloodOfMoreThanABlockDisplacesNoPayment` at the usual link speed: p99 of its seed; failures in seeds 0 to 7 | 2.76 s; 4 | 1.62 s; 1 |
| `faulttail --fault straggler --validators 40 --load 16s`, seeds 0 to 7: gap between nonempty blocks | 5.2 to 8.4 s | 4.4 to 4.9 s |

The constants were chosen on those same seeds. On seeds from 100, the overload test passed 16 of 16, but **the flood test only 3 of 8**, with a p99 of up to 2.4 s at 3,000 tx/s.

## Options

| Option | Verdict |
|---|---|
| Measure the fixed delay as four precommit steps, and average the rest | Abandoned unfinished, without surviving figures. A delay outside that step needed a second delay term and its own probes, and failures still needed a proven size. |
| A Kalman filter of both terms | Rejected by reasoning. A timeout is only a lower bound, and a faulty proposer only adds delay; neither is Gaussian. |
| A histogram filter over 54 costs and 26 delays (chosen) | A late block, a failed round and a local execution are each one likelihood. Ambiguity stays in the state until a block of another size resolves it. |

Three rules remain outside the filter, because its line holds only near the measured sizes: growth by at most a factor of two, a restart at a third of a block that failed by its size, and a half-size block in twelve under lasting overload.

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
| The flood delayed the other batches on the link, and took each part of the block as it was released | Senders of over twice the capacity get 55% of a block. Giving them the rest at the cutoff failed 3 of 8 seeds |
| The proposer waited 80 ms for the flood's last batch | It does not |
| The next proposer got the parent after its decision, did not vote, and so lost its turn | A decided block is still saved and prevoted |

One of the remaining failures was traced: at a capacity above 20,000, the test's flood of 40,000 does not count as one. A lower threshold would also catch a correct node with a higher estimate.

Dropping transactions that are not yet valid would have passed this test, and left a flood of replays. The simulated link has one queue for all senders, which is harsher than TCP.

## The step to 55,000 tx/s

On the [fleet](release-5-fleet.md#throughput), a step 31 s after the launch was slow for 17 s, and one after 60 s was not. The old estimator cannot explain that: under small blocks its capacity depended only on the last few executions, and it doubled with each block.

Four validators of one core with 10 million balances took a step from 3,000 to 40,000 tx/s, once each. The worst second's p99 was 1.57 s with the old estimator and 1.66 s with the filter 10 s after the launch, and 1.70 s with the filter after 60 s. The filter's capacity stayed above 72,000. So the delay was not reproduced.

On half a core, the first blocks of 26,000 took 900 ms, and blocks of the same size took 100 ms 15 s later, while the capacity stayed above the load. That points to the [first touch of memory](memory-first-touch.md), which also takes about 30 s on the fleet. It is an inference.

## Costs

- After failures have lowered the capacity, a network without any load needs minutes to restore it, instead of six blocks. Under load it doubles with each block.
- If the cost rises 25-fold and not even half of the power prevotes, four rounds fail before blocks shrink enough. Two faulty proposers look the same at first.
- A stall that fails a round after half of the power has prevoted limits the next four blocks at 10,000 tx/s.
