# The capacity of lanes

## Problem

[On 150 machines](lanes-on-the-fleet.md), release 5.1 held 45,000 tx/s at a p99 of 1.89 s. Version 6 took 2.43 s at 35,000, and refused 8% at 45,000 with idle cores. The aim was 1.3 times the rate of release 5.1.

**Lanes now hold about the same rate as release 5.1, and not 1.3 times.** On [150 machines](#on-150-machines), both hold 35,000 tx/s and neither holds 45,000, but only lanes keep their goodput beyond that.

## Method

One machine of 32 AMD EPYC cores without AVX-512, a network namespace for each host, the reference round trips and an MTU of 60,000. Validators are pinned to their cores, and the clients and the packet router have the others. The data is in memory, so no disk is measured. There are 3 million Zipf accounts, and each figure is one step of 9 to 11 s in one run of `devnet run --steps`. With 10 or 15 validators, each admits far more of the load than one of 150. *Uneven* adds a busy loop on both cores of two validators and on one core of three others.

The rows come from three such machines, whose speeds were not compared: release 5.1 on two cores ran on the second, and variants A to D on the third.

## The cause

The first change made every refusal [name its limit](../docs/monitoring.md#refusals-under-load). Of those that it counted at saturation, 62 to 94% said `block`: the lanes carried what their owners believed that they could execute.

That belief was a feedback loop. A proposer announced a prefix whenever it had executed the last one, so from a moderate load on, execution never paused. Each part copies and hashes the upper trie again, and so the parts grew in number until they filled the interval. The block limit divides a block by that time. It therefore came out near the current rate, whatever the machine could do.

| Equal parts of a block of 48,000 transfers, 10 million accounts, two shared cores with AVX-512 | 1 | 2 | 3 | 5 | 10 |
|---|---|---|---|---|---|
| µs of CPU time for each transfer (`benchmarks/execution`, one run) | 5.7 | 6.1 | 6.0 | 8.2 | 11.6 |

## Changes

15 validators of one core. Each row adds to the previous one.

| | Cores at 30,000 or 35,000 tx/s | Block limit there | Highest step with p99 ≤ 2 s | Goodput of 70,000 |
|---|---|---|---|---|
| Release 5.1, two machines | 0.60 at 30,000; 0.67 at 35,000 | | 40,000 at 1.64 s; 35,000 at 1.67 s, and 45,000 took 2.07 s | 50,100 and 44,600, with unanswered payments |
| `3b54042b` | 0.87 at 30,000 | 46,000 | 30,000 at 1.73 s | 30,700 |
| A part waits until its execution takes a third of the time to the cutoff | 0.77 at 30,000 | 71,000 | 30,000 at 1.45 s | 32,500 |
| `5ad66a05`: a part has at least 40% of a block when the node is busy; hints; a third of the batches. It also has faster state and signature code | 0.72 at 35,000 | 87,000 | 45,000 at 1.82 s | 46,400 |

The last row's changes were not measured apart on whole nodes. In `BenchmarkFindInvalid`, hints save 2.9 of 6.6 µs without AVX-512 and 0.6 of 1.9 µs with it, so owners add them only if a third of the power needs them.

10 validators of two cores. p99 in seconds:

| Even machines, tx/s | 60,000 | 70,000 | 75,000 | 85,000 | 90,000 | 100,000 |
|---|---|---|---|---|---|---|
| Release 5.1 | 1.74 | | 1.67 | | 2.13 | 7.3 at 110,000 |
| `3b54042b` | 2.57 | | 33% refused at 80,000 | | | |
| The first change alone | 1.58 | | 9% refused at 80,000 | | | |
| Variant D below | | 1.51 | | 1.58 | | 2.17 |

| Uneven machines, tx/s | 48,000 | 60,000 | 72,000 | Median cores at 48,000 |
|---|---|---|---|---|
| Release 5.1 | 1.67 at 45,000 | 1.72 | 3.2 at 75,000 | 0.82 at 45,000 |
| `5ad66a05` | 2.60 at 45,000 | 1.5% refused | 8% refused at 75,000 | 0.99 at 45,000 |
| A: `abdfa07d`, which has the changes for a failed third | 1.70 | 2.08 | 2.25 | 1.09 |
| B: A with an execution budget of 1,100 ms | 1.81 | 1.98 | 2.92 | 1.06 |
| C: B, and owners tolerate 125 ms of queueing, not 75 | 1.95 | 2.24 | 3.21; 496 refused | 1.02 |
| D: C with large batches at any utilization, and signature groups of 3,072 | 1.57 | 1.91 | 2.19 | 0.94 |

A to C lost 30 to 70 s of CPU time to other tenants and D only 2, so D's gain is uncertain. The product has A with D's signature groups, and large batches from a utilization of 15 to 30%. **That combination was not run on this machine.** B and C only lengthened the heights under overload.

## Where the time goes

Variant D on even machines. Stages are milliseconds from the cutoff until half, 90% and the last of the validators had finished them.

| | Limit | 70,000 tx/s | 85,000 | 100,000 |
|---|---|---|---|---|
| Receipt: p50; p99 | 740; 1,277 | 961; 1,511 | 1,023; 1,581 | 1,421; 2,168 |
| Proposal | 46, 100, 101 | 130, 173, 174 | 159, 198, 202 | 370, 410, 413 |
| Prevote | 46, 100, 101 | 149, 195, 223 | 185, 245, 294 | 403, 533, 565 |
| Committed | 185, 232, 233 | 335, 370, 380 | 396, 432, 459 | 731, 803, 862 |
| Cores: median; busiest | | 1.25; 1.39 | 1.50; 1.58 | 1.79; 1.89 |

The processors are now full when the p99 passes 2 s, and the delay is the proposer's last part. These are the shares of CPU time near saturation, with AVX-512:

| | Trie: staging; reading | Signatures | Rules, decoding, conservation | Network, lanes, event loop | Storage | Garbage collection | API |
|---|---|---|---|---|---|---|---|
| The fleet, before | 18%; 9% | 20% | 18% | 16% | 10% | 6% | 2% |
| Five validators, with the first changes | 15%; 10% | 13% | 21% | 8% | 10% | 5% | 17% |

## What stands in the way

A transfer costs 18 µs with lanes at 85,000 tx/s, and 19 µs with release 5.1 at 75,000. Both verify each signature once and update the trie in about three parts, with the same code. Lanes save bytes, but everything that is particular to them is now 8% of the time, so even its removal would not give 1.3 times. The rest is flat: no function has over 4%. The signature cache, which lanes hardly use in a large set, takes 1.6%, and the set of a prefix's digests 0.8%.

## On 150 machines

`488fb8b7` ran once on the reference fleet without AVX-512, and release 5.1 after it. [The fleet's entry](lanes-on-the-fleet.md) has the tables. At 35,000 tx/s their p99 was 1.48 and 1.63 s, and at 45,000 it was 3.1 s with 0.4% refused, and 13.8 s. No step lay between those rates. Under overload, lanes committed 51,000 tx/s, with 94% of that in the worst 10 s and an accepted p99 of 3.9 s at three times the capacity, but 4.7 s at 80,000. These things stand in the way of 45,000:

- **A failed round.** One height of that step failed its round 0, and the gap of 2.7 s caused the step's five worst seconds in a row. In the next step, a validator timed out after 427 ms with an outline but no proposal, so the proposer was probably still executing. The remainder after the cutoff can be 40% of a block, and it waits for the running part. The floor on a part's size trades exactly this for CPU time, and the deadline follows the usual proposer. A slow proposer should announce smaller last parts, or give up its turns sooner. Neither is tried.
- **The rest of that step was marginal too.** Its other seconds had a p99 of 1.5 to 2.4 s, and one had refusals. The proposal took 243 ms instead of 128.
- **The machines differ by a factor of three.** Their block limits ranged from 41,000 to over 123,000, and the slowest three validators fell 1.5 to 4.3 s behind. Of that step's refusals, 38% named `queueing`, 23% `origin` and 21% `block`.
- **A node gets only 1.2 of its two cores.** The machine used 1.55 at saturation, with the tunnels, while two threads waited for a core on average. So the processors are probably oversubscribed during each height's execution and idle in between; I have no trace of that. The block limit caused 46% of the refusals at three times the capacity, and `queueing` 37%.

The bytes for a transfer rose from 169 to 207 and more. Hints add 64 as owners become busy, and lagging validators download whole blocks; the run does not separate the two. At saturation, three nodes spent 25% on signatures, 19% on staging, 9% on reading the trie, 17% on rules, decoding and conservation, 10% on storage and 6% on garbage collection. The network, lanes and the event loop took 12%.

At 50 Mbit/s the goodput was 15,900 tx/s, as before, and 85% of the refusals named `queueing`.

## Overload and failed rounds

`TestGoodputStaysNearTheCapacityUnderCPUOverload`, the mean over 12 seeds of the p99 from a payment's last admission:

| Change | s |
|---|---|
| None | 8.7 |
| A lane's share of a full block doubles with each commit that its next batch has missed | 8.1 |
| Also one window for all lanes; rejected | 8.1 |

On 40 seeds it is now 6.3 to 10.9 s, and 15.3 s on one that fails two rounds. On the one seed that I traced, the median was 3.6 s. Half of its tail was receipts from lagging nodes, which the simulator's clients do not leave, and half was the wait for a block. I suspect a lagging owner, whose window only its own commit frees.

On whole nodes, the accepted p99 under overload was 3.1 to 4.9 s on the quiet machines, and up to 5.5 s on a busy one. It includes up to three retries of a second each. No step was long enough to measure the worst 10 s.

A proposer of round 1 now repeats the executed prefix of round 0, beside its own block limit. Only the remainder is executed again. Blocks under 1,500 units have no prefix, so `TestFailedRoundsMultiplyNeitherBytesNorExecutions` is unchanged. Keeping a whole block would need a state without its final system writes, and so one more part in every height. A prefix is also lost if one of its transactions expires between the rounds.

A node that downloads blocks no longer verifies the pushed batches. That is a fifth of its CPU time by the profile; the effect on its lag is not measured.

## Narrow links are unchanged

At 50 Mbit/s, a relay needs 46 ms for the 29 copies of a batch. Owners settle at an acknowledgement delay of 75 ms, which leaves 29 ms for queueing. A queue with that service time waits so long at a utilization of 55%, which is about what the fleet showed. The simulator misses this: it commits 35,000 tx/s.

50 validators at 16 Mbit/s have the same service time, and reproduce it: 7,100 and then 5,050 tx/s on 11 and 8 Mbit/s, with 83% of the refusals for `queueing`. The runs with a `pacingDelay` of 230 ms and with batches of 40 units exceeded their time limit and gave no result. Those are the next things to try. A validator that falls behind still gets each transaction twice, in a batch and in a block; it should fetch a block's ranges and rebuild it.

## Wrong guesses

- I first took the send queue's rate as the sign of a narrow link. The fleet's nodes never paced theirs at 50 Mbit/s, so batches would have grown exactly there. The utilization of the processors decides instead, because a narrow link lowers it.
- I expected a larger execution budget to raise the capacity on uneven machines. Once the parts were few, the limit no longer bound before the processors did.
- The first run on a fresh virtual machine was up to twice as slow, whichever release it had, probably from the first write to each page. Those runs are omitted, and one of them had made lanes look better than release 5.1.
- Counting refusals only in the node missed most of them, because a client's share of the mempool refuses first.

## The owners are the weak machines

The third fleet's timelines, with each height's ranking recomputed, show what made the p99 at 45,000 tx/s.

| Observation | Evidence |
|---|---|
| The failed round caused 84% of the step's receipts above 2 s, and all refusals but those of its last two seconds | The clients' histograms by second |
| The three latest proposals of heights 108 to 145 came from standbys that carried their region's lane. Two failed their round, and one took 758 ms | Two were ranked first, and one second, so that one is inferred. The machines were not slow: their block limits at 35,000 tx/s were 125,000 to 146,000 |
| A lane costs its owner a third of a core or more, half of it outside the node | Validator 28 carried one for 10 s of the step's 25, and its machine used 1.54 cores against a median of 1.40. Checking and signing batches took only about 0.05 core, so I attribute most of the rest to packets: 40 forwards a second from each of 30 origins, or from all 150 once they spill |
| Owners fall behind, and the lane passes from standby to standby | In term after term, the compute times of two or three of them were 1.5 to 2.5 times their usual ones. One origin sent up to 9% of its transactions again |
| The lanes had little room to recover from a late height | Batches were queued for 18 to 27 ms at any rate from 45,000 on, and the boost ends at 30. The busiest region had 1.22 times its share. Blocks alternated between 35,000 and 53,000 transactions |
| Lagging validators mattered little | Three were 1 to 3 s behind, and in quiet seconds at most 0.5% of the receipts took over 2 s |

These changes apply once execution takes 15 to 30% of the time, and never up to 15,000 tx/s:

- An origin whose forwards hold under 32 units flushes every 75 ms, except before the cutoff.
- The boost ends at a queueing of 75 ms instead of 30. The owner's block limit still bounds its rate.
- An origin waits 150 ms instead of 60 before it spills to other regions.
- In a large region, the standby takes the forwards while the owner has a turn as proposer.

**One machine shows no gain from them.** It has too few origins for each owner, regions too small for the last change, and 7 to 14 ms of queueing. A prototype that skipped flushes sent 17 forwards a second instead of 40. The table has 22 validators of one core each without AVX-512, of which a busy loop took up to 38%, or 53% on the slowest, and 200,000 accounts. The runs alternated, but the host's other tenants disturbed the new build more.

| Three runs each | Before | After |
|---|---|---|
| CPU seconds lost to other tenants | 1; 42; 1 | 166; 13; 53 |
| p99 at 28,000 tx/s, s | 1.44; 1.43; 1.42 | 1.51; 1.50; 1.53 |
| p99 at 33,000 | 1.49; 1.51; 1.45 | 2.13; 1.52; 1.48 |
| Goodput of 60,000, for 8 s | 45,500; 37,700; 44,000 | 34,400; 42,800; 46,200 |
| Accepted p99 then | 3.2; 3.9; 3.4 | 4.1; 3.9; 3.3 |

| Three more each, nearer to the capacity | Before | After |
|---|---|---|
| CPU seconds lost to other tenants | 54; 1; 2 | 6; 8; 2 |
| p99 at 38,000 tx/s, s | 2.14; 1.73; 1.73 | 1.79; 1.68; 1.67 |
| p99 at 43,000 | 2.30; 1.67; 1.80 | 2.03; 2.13; 1.69 |
| Goodput of 65,000, for 8 s | 46,300; 46,500; 48,400 | 46,600; 48,700; 47,700 |
| Accepted p99 then | 3.2; 3.2; 3.4 | 4.2; 3.9; 3.4 |

Under overload, `block` now limits almost alone, and an accepted payment may wait half a second longer. The changes may also cost 80 ms of p99 at moderate rates. The [fleet's comparison](release-6-fleet.md#high-rates) is inconclusive too. An attempt to time each alone failed: the machine became faster with each run, and two runs of one variant differed more than any two variants.

A proposer without a lane was still up to 500 ms late at 45,000 tx/s, while the others had finished. A garbage collection and a savepoint each take about 0.25 s of CPU time, and are the suspects.

## Faulty validators on saturated processors

25 validators, their clients and the packet router share six cores at 3,000 tx/s. A validator can get 0.18 core there. Each figure is a run of 30 s, beside the other rows on other cores.

| Eight faulty validators | p50, s | p99, s | Median block limit, thousands |
|---|---|---|---|
| None | 0.9; 0.9; 0.9 | 1.5; 1.4; 1.5 | 42; 54; 49 |
| They relay nothing | 1.3; 1.2; 1.2 | 2.3; 1.9; 1.9 | 46; 62; 57 |
| Six also misuse their turns | 1.7; 1.3; 1.2 | 3.8; 5.2; 3.1 | 40; 56; 49 |
| They relay nothing, and two flood | 2.8; 2.3; 4.1 | 6.4; 6.8; 11.5 | 22; 41; 23 |
| All of that, which is `faulty-proposers` | 3.1; 1.9; 3.0 | 5.8; 6.6; 7.9 | 27; 36; 24 |

**The flood is the main cause.** Before version 6, `expired-flood` reaches only a proposer. As an owner or standby, it fills half of its receive window with expired transactions, which is 13,000 after each block that takes some: four times the real load. Correct relays copy those to everyone, and each validator decodes them. Version 6 needs 0.16 core without any fault, and release 5.1 needed 0.14 with them, so only version 6 runs out of CPU time.

No payment was refused in the end in those runs. In four runs on a slower machine, version 6 refused 39,485, 19,958, 236 and 0 of 105,000. Release 5.1 ran beside the first and third. It refused 33 and none, and left 6,882 of the first unanswered. The limits were `origin` and `queueing`. Once the processors are full, echoes take over 2 s, origins turn to standbys, and 13 validators had up to 22 lanes of small batches, half of which were pulled.

These attempts ran beside those four runs, each added to the previous one. None is kept:

| Attempt | Refused | Accepted p99 in the last two, s |
|---|---|---|
| None | 39,485; 19,958; 236; 0 | 8.4; 8.3 |
| Subtract 12 times the lateness of the node's timers from every queueing delay | 43,904; 491; 3,292; 0 | 13.0; 12.2 |
| Later spills and fewer flushes while timers are late | 38,331; 1,178; 115; 314 | 11.2; 19.0 |
| Suspect an owner only if half of a range was scarce | 41,741; 1,226; 2,324; 0 | 18.0; 14.6 |

I had expected that owners mistake the wait for a processor for a full link. They do, but the processors were really full, and without the throttling accepted payments only waited longer.

**It is not fixed.** Dropping batches of long-expired transactions would defeat this build, but copies of committed transactions cost the same. The fix is a receive window that shrinks with the ineligible share of an owner's batches. Each validator must judge that itself, because a faulty proposer can exclude anything. Owners must first filter committed transactions, because a faulty origin could otherwise close a correct lane.
