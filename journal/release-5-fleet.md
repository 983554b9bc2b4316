# Measuring release 5 on fleets

## Problem

Release 4 was measured only at the end of its work, and its regressions were found when nothing could be changed. Its fault scenarios were written for each run and lost. For release 5 the fleet ran four times while the code changed, from scenarios that `benchmarks/fleet` generates. Every figure below is one run.

## Choosing the proposers that fail

| Option | Result |
|---|---|
| 49 random validators | Two runs in three would miss the current proposer, which is the slow case. |
| A scenario target that each machine resolves at run time | The machines would have to agree on a height first. Not built. |
| The first-ranked validators of about 60 heights around the fault, computed from the seed (chosen) | It tolerates an error of 20 heights. Every pause and partition failed a round, as intended. On healthy machines no kill did, probably because a closed connection is noticed before the cutoff. |

## The first three fleets

| | First, 5301164 | Second, 8125d3f | Third, b346422 |
|---|---|---|---|
| CPU time lost to other tenants | Not recorded | 1 to 55% | Median 6 to 17% |
| Slowest receipt: 49 paused | 3.3 s | **21.5 s** | 3.4 s |
| 49 killed | 2.2 s | **22.5 s** | 1.7 s |
| 49 cut off | | **20.5 s** | 3.1 s |
| 49 killed and 10% of the links cut | | **14.5 s** | 3.5 s |
| Longest block gap with a quorum | 2.4 s | **17 s** | 2.4 s |
| Refused payments | 0 | 712 | 0 |
| Median first vote after 15 s down | 7.7 s | 10.0 s | 6.3 s |

Release 4 on the first fleet had a slowest receipt of 13.4 s at the pause, 5.4 and 4.9 s at the two returns, and a first vote after 10.7 s. Three machines' summaries of that run were not collected, so the checker did not complete it.

The second fleet broke the liveness promise three times. Two of its machines ran about 15 times slower than the rest, and an exact quorum needs every member. The first reading was "bad machines", and it was incomplete: the logs showed four ways in which the product made them worse.

- Background work was paced by CPU time, so it never paused on a machine that got less than 0.75 core ([slow-validator](slow-validator.md)).
- A busy node timed out its downloads and decoded the duplicates.
- Dials to the 49 dead validators took 45% of the survivors' CPU time.
- Blocks shrank too slowly after a bare quorum failed a round.

**The third column does not show what those fixes gain.** Its machines were better, and the slowest two of each region's 32 were left out on purpose, to measure the stated hardware. Only the simulator has the same straggler before and after: 9.2 and 5.9 s between nonempty blocks. Release 4 did not run on the second fleet, so whether it would have done better there is unknown.

## Throughput

| Fleet and commit | Offered tx/s | Result |
|---|---|---|
| First | 50,000 for 24 s | p99 3.0 s on 1.16 cores. All validators started late. |
| Second | 60,000 for 50 s | 41,500 committed over the whole run, four failed rounds, 21,657 refused, on 1.3 cores. About 25 validators started late. |
| Third, b346422 | 55,000 for 120 s | p99 4.1 s, all of it from the first 17 s; afterwards the slowest receipt of a second was 1.6 to 2.2 s. The step came 31 s after the launch, and some validators started late. |
| Third, 5f64e4f | The same | p99 1.75 s on 1.07 cores. The step came 60 s after the launch, with all validators ready. Both the commit and the timing changed, so the gain cannot be attributed. |
| 25 validators of 8 cores | 100,000 | The set-up ended late, so the load began with a backlog of 20 s. From second 37 no receipt took over 1.6 s. |
| The same | 110,000 | p99 1.30 s, and 3.2 s for the slowest receipt, at the step. |

The guess that CPU time limits two cores was wrong once signatures were vectorized: every failure left over a third of the cores idle. Execution, votes and the commit ran one after another, which led to [early execution](early-execution.md) and the overlap of heights. In the last profile no function has over 8%: copies 7.5%, system calls 6.6%, batched SHA-256 6.6%, and the two largest signature kernels 8.4% together.

With 300 ms blocks and restarts, the second fleet had a p99 of 0.735 s. With 250 ms blocks the third had 0.651 s, near the floor of 0.64 s. The goal of 0.5 s needs heights that overlap in consensus, which was not built.

The main job had a p99 of 1.39 s, against a goal of 1.35 s. Its bursts set that figure, and both fall while earlier releases still run, so segments are not yet compressed. On release 5 alone, p99 is 1.31 s at 3,000 tx/s, and 1.38 s at 10,000 with a restart every 2 s.

## Cold state

Four validators with 12.3 GB of state in 2.45 GB of memory were offered 20,000 tx/s. No unit test or unconstrained run had shown either defect.

| Commit | Result | Cause |
|---|---|---|
| c23ce51 | Halted after 40 s, and was stopped five minutes later | The heap limit ignored the cgroup, so the processes evicted their own code. Concurrent loads also read each leaf nearly twice. |
| a79cf1c | About 11,000 tx/s, then two nodes were killed for lack of memory at 677 s | Executions of failed rounds kept their state changes ([memory-budget](memory-budget.md)). One machine lost half of its CPU time. |
| 5f64e4f | 13,200 tx/s for 750 s on four other machines. No node ran out of memory. | The rate is still missed. Under this overload 94 rounds failed, so the block limit is too high on cold state; that is open. |

On 402 GB, release 4 had refused half of a burst of 10,000 tx/s. Release 5 held it at a p99 of 1.58 s on the same kind of volume ([sizing](../docs/sizing.md#measurements)). That state had seen only 2.5 million transfers, so its 0.9 KiB of writes per transfer say nothing about the steady state, for which the scaled model gives 2.7 KiB.

## The fourth fleet

No machine was left out. They needed 60 to 135 s for `devnet prepare`, and the median one lost 0.01 core to other tenants at 10,000 tx/s and 0.1 at 50,000. Two were lost and replaced.

| Run | b116cee | baa0ba5 |
|---|---|---|
| Slowest receipt of `outage` | 3.5 s, at the cut | 2.6 s; the cut failed no round |
| p99 of the worst second of its pause | 2.3 s | 2.2 s |
| `slow-members`: p99; longest gap | 2.47; 2.62 s | 2.43; 2.26 s |
| First vote after 13 s down: median; slowest | 5.9; 9.8 s | 4.3; 6.3 s, and 7 of 15 above 5 s |
| First vote after an immediate restart: median; slowest | 3.3; 7.3 s, of 150 | 3.1; 3.3 s, of 8 |

**The restart figures overstate the gain.** The first run killed its validators 125 s into the trace, the second after 32 s. An instrumented build without the last fixes had 5.1 and 8.1 s in the short scenario. A network of three validators had predicted 4 s for the first run; it lacks the 447 TLS handshakes ([restart-time](restart-time.md)). `outage` now has all three faults, so its traffic passes through the runner's proxies, and 49 validators that start at once still need 7.2 s at the median.

**The main job did not get faster.** Its p99 was 1.42 s, against 1.39 s on the third fleet. Within the run, the mean of each second's p99 at 3,000 tx/s was 1.34 s on mostly release 3, 1.36 s on release 4 and 1.33 s on release 5. The bursts had 1.42 s on releases 3 and 4, and 1.46 s on releases 4 and 5, falling from 1.49 to 1.42 s as more validators upgraded. Release 5 alone had 1.39 s at that rate.

**No high rate was held.**

| Commit | Offered tx/s | Result |
|---|---|---|
| b116cee | 70,000, from 3,000 | About 49,000 committed; three failed rounds |
| b116cee | 55,000, from 3,000 | About 45,000 committed; eight failed rounds |
| ce8f497 | 50,000, from 25,000 | p99 1.46 s at 25,000. Then 1.7 to 2.8 s for 70 s, five failed rounds in the next 45 s, and 306,568 refusals |

The median machine used 1.5 cores in each, a third of them outside the node. The third fleet had held 55,000 on 1.07. The control, 5f64e4f on these machines, was lost to a scheduling mistake, so machines and code are not separated on 150 validators. On seven validators with `GOMAXPROCS=2`, 2 million accounts and 36 s at 45,000 tx/s, three alternating runs on 32 cores gave 1.05, 0.88 and 0.89 core for 5f64e4f, against 0.81, 0.78 and 0.76 for 32d0d89. Their p99 was 1,614, 1,275 and 1,269 ms, against 1,240, 1,134 and 1,136. That points to the machines. A lower rate was not tried, and no ratio to CometBFT's 7,000 is established. See [throughput-limits](throughput-limits.md).

**A mix with release 5 was worse than the same mix without it.** `outage` at 3,000 tx/s had a p99 of 2.95 s and a slowest receipt of 5.9 s on releases 3, 4 and 5, against 2.41 and 4.2 s with release 4 in place of 5. Part of that is chance: the cut failed a round only in the first. But the pause failed one in both, with the same gap of 2.7 s, and its worst second had a p99 of 4.1 against 3.1 s.

**The upgrade on cold state refused payments** (568704e, 149 validators, 12 GB each). 31,677 of the first burst's 600,000 were refused, while about three quarters of the validators ran release 4. The second burst had no refusal. Four validators in one region had passed the same trace at 1.27 s, with release 4 at up to 1.45 cores, which leaves too little for 149 peers. Only the clients' progress logs remain of this run, so it has no p99.

## Mistakes of method

- Five runs began before every machine had finished its set-up, and count only as diagnoses. Wait for `devnet prepare` on all machines before choosing the start time.
- The first fleet recorded no stolen CPU time, so the difference from the second cannot be quantified.
- Figures that call for three runs got one, because the time went to more scenarios instead.
- On the fourth fleet, runs were queued at fixed times with a few seconds between them. Changing that queue, and one run that ended late, destroyed the control, the cold run's summaries and one more run. Start a run only when its predecessor has ended.
- That fleet's search for the highest rate began at 70,000 and never came down to a rate that held. Search upwards.

## The figures that release 5 published

The [reference fleet](../docs/performance.md#method) had AVX-512. Figures marked † come from other machines of the same type, without the slowest 10 of 160, on which a node used about a sixth less CPU time. Each is from one run, unless stated.

| Load | Result | Commit |
|---|---|---|
| The main job: 8 minutes at 3,000 tx/s with two 60 s bursts of 10,000 | p99 1.42 s, and no failed round. One machine was lost afterwards, so the checker saw 149 validators | `b116cee` |
| 10,000 tx/s while an operator restarts every 2 s (`restarts`) | p99 1.39 s, p99.9 1.47 s | `b116cee` |
| The same, release 4 against release 5 † | p99 1.45 against 1.38 s, on 0.79 against 0.59 core | `b346422` |
| 3,000 tx/s † | p99 1.31 s. A machine uses 0.29 core, and its node 0.14 | `5f64e4f` |
| 3,000 tx/s with 250 ms blocks, while every operator restarts † | p99 0.65 s | `5f64e4f` |
| 55,000 tx/s for 120 s † | p99 1.75 s | `5f64e4f` |
| 50,000 tx/s for 120 s | **Not held.** The p99 was 1.7 to 2.8 s for 70 s. Then rounds failed, and 5% were refused | `ce8f497` |
| 110,000 tx/s for 120 s, on 25 validators of 8 cores with 700 ms blocks | p99 1.30 s | `63e1294` |

At high rates CPU time is the limit, at 15 to 21 µs per transfer in the node. The runs at 55,000 and 50,000 tx/s differ in both machines and commit. On one machine, the later code needs 12% less CPU time. The journal has [a profile](throughput-limits.md) and [the timeline of a height](latency-timeline.md).

| Scenario | Measure | Result | Commit |
|---|---|---|---|
| `outage` | Slowest receipt when 49 validators are paused, cut off and killed, for 15 s each, at 10,000 tx/s | 3.5 and 2.6 s in two runs. No round fails at their return | `b116cee`, `baa0ba5` |
| 15 validators killed for 13 s at 10,000 tx/s | Launch to first vote | Median 4.3 s, slowest 6.3 s. In `outage`, 7.2 and 14.3 s | `baa0ba5` |
| `slow-members` | p99 with 49 validators down, one with 300 ms per fsync and one with half a core | 2.5 and 2.4 s in two runs. The longest block gap is 2.6 s | `b116cee`, `baa0ba5` |
| `quorum-loss` | From the return of a quorum after 20 s until p99 is 2 s | 2 s | `baa0ba5` |
| `outage -release 3 -mix 5` | Slowest receipt with a third each on releases 3, 4 and 5 | 5.9 s, against 4.2 s with release 4 in place of 5 | `baa0ba5` |
| `missing-links` † | p99 with asia cut from Europe; with 49 validators down and 10% of the links cut | 1.41 s; 1.60 s | `b346422` |
| `faulty-proposers` | p99 after the first minute, with 8 [faulty](../docs/devnet.md#faulty-proposers) among 25 validators of 8 cores | 1.82 s | `63e1294` |

The last five rows are at 3,000 tx/s.

These are medians of three alternating runs with 7 validators, on 32 cores with AVX-512 turned off, from checkouts without `.git`.

| Workload | Commits | p99, ms | Cores per validator |
|---|---|---|---|
| `make bench` | Release 3; `ce4747a` | 1,046; 1,032 | 0.18; 0.20 |
| `make bench BENCH_FLAGS=--restart-only` | Release 4; `1cd12bb` | 1,048; 1,031 | 0.20; 0.18 |
