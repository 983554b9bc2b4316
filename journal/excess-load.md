# Ten times the capacity

## Problem

Four validators kept [58 to 82%](capacity-filter.md#ten-times-the-capacity-missed) of their peak at about ten times their capacity. The target is 90%. A profile and a trace of each proposer showed three causes.

| Cause | Evidence | Change |
|---|---|---|
| Each refused transaction was first allocated | HTTP and decoding took 18% of the CPU time, and garbage collection 6% | After a request with excess, a stream decodes into a pooled buffer. The shares fell to 5 and 3%, at 120,000 instead of 150,000 tx/s. Each profile has about 340 samples |
| The shortened queue hid the backlog, so copies resumed | No copy and no failed round in ten blocks with a long queue. Then 43,000 were streamed for a block of 29,500, and rounds failed | An overloaded node sends no copies. A transaction that missed twice leads the next height's first batch instead |
| Proposers selected more than they could verify | In most failed rounds the outline left 0.5 to 0.9 s after the cutoff | An overloaded proposer has at most a third of the capacity unverified, and is expected to take less from each sender |

## Result: better, but not reliably 90%

Four validators share one EPYC core without AVX-512, and the load generator has six others. Clients ignore the retry delay for 50 s. Rates are in tx/s, from 10 s after the step, and each figure is one run. The peak is the highest rate of either build with less load. The hosts were noisy, and most of those runs had failed rounds too, so the true peaks are probably higher.

| Machine | Peak | Offered | Before | After | Failed rounds, before and after |
|---|---|---|---|---|---|
| A | 11,700 | 94,000 | 7,900 (68%) | 11,500 (99%) | 18, 6 |
| | | | 8,000 (69%)† | 9,700 (**83%**)† | 15, 12 |
| B | 17,700 | 177,000 | 12,900 (73%) | 15,100 (**85%**) | 7, 2 |
| C | 7,100 | 66,000 | 6,300 (89%) | 7,500 (106%) | 11, 3 |
| | | | 5,500 (78%) | 6,600 (94%) | 15, 11 |
| D | 18,500 | 220,000 | 18,900 (102%) | 16,400 (**89%**) | 4, 3 |

† The run failed the checker's liveness rule. The generator was up to 10 s late, mostly more so in the runs before the change.

| Variant | A | B | C | D |
|---|---|---|---|---|
| Only the pooled buffer | | | 4,000 | |
| Without the window | 9,600† | 8,200†, 26 s late | | 19,300 |
| Everything, with the SDK's default retries | 12,700 | 12,400 | 8,000 | |

The two failures without the window were block gaps of 5.05 to 5.12 s within 16 s of the step. The window seems to help slow cores, and to cost about 15% on D, where it makes blocks smaller.

Below the capacity, both builds ran at once on separate cores. The median second's p99 was 1.28 s before and 1.25 s after at 6,800 tx/s on A, and 1.18 and 1.15 s at 14,200 on B, without failed rounds. On C at 4,500, only the earlier build failed rounds. Just above the capacity, at 18,000 on D, consecutive runs committed 16,700 before and 15,000 after, the latter with one failed round.

In the simulator, seven wide-area validators with a lasting backlog committed 1,690, 1,900 and 2,060 tx/s in three cases, and 2,100, 1,950 and 2,400 without copies. The window changed none of them. In a fourth, a transaction waited over 20 s before; it gave 2,180 without copies, and 2,680 with the window too.

## Failures and open points

- Dropping the copies alone starved the oldest transactions in the simulator, because they were appended behind newer batches.
- A window as small as 1,000 lost a quarter of the throughput on slow links, hence its minimum of 4,000.
- Earlier runs on D, beside other jobs at a load average of 10 to 30, ranged from 5,000 to 16,300 tx/s with either build, and are not comparable.
- The generator shares no virtual core with the validators, but may share physical ones. That was not isolated.
- The step still fails about two heights. Each node then verifies three blocks of admissions before any commit shows the overload. Pacing those was not built: a request that waits 6 s is refused as `unavailable`, and bursts below the capacity would change.
- No real network of more than four validators, or with wide-area delays, has run these changes under overload.
