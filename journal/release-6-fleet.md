# Release 6 at full size

## The questions

[Earlier fleets](lanes-on-the-fleet.md) ran steps of 15 to 45 s, and only the upgrade from release 5. One machine cannot answer these:

1. Do lanes and overlapping heights work with 1,000 validator processes? Only the tree and the simulator have run at that size, and the rules are about to be frozen.
2. What do 25 validators of 8 cores carry, with and without payment IDs?
3. What is the p99 of the main job, from release 4 through 5 to 6, beside release 5's on the same machines?
4. Which rates, overloads, link limits and faults does the reference fleet hold for the full durations?

The first two share one cluster of 8-core machines, and the others need the reference fleet.

## 1,000 validators

**The first run never committed height 1.** Commit 7589ef32 ran on 60 machines of 8 cores. Within 100 s, each validator sent 1.2 GB in 110,000 messages, nearly all of the bytes in direct votes with a certificate of 44 kB. The machines' tunnels were saturated, and rounds took 15 to 35 s.

Regional collectors are chosen among the validators that seem live when a height begins. A process begins its first height without any session, so it found none, and sent every vote directly, with the timeouts of a relayed set. The same would happen after any restart of a halted large network. Release 5 samples its collectors from the set and the height alone, and the simulator had shown no gain from regions at 300 validators, so large sets sample again. The simulator had missed it, because 300 direct votes saturate nothing.

**The second run committed, but missed the target.** Commit 003052c8 ran `restart-and-outage` at 3,000 tx/s with a million accounts, on 60 machines of 8 cores with AVX-512. Release 5 had 70 such machines, and there is no control on these.

| | Release 5 on 70 machines | Release 6 on 60 |
|---|---|---|
| p99 before and during the restarts | 1.54 s overall | 1.7 and **3.1 s**; no failed round and no refusal |
| Cores of a validator; of a machine | 0.22; about 4 | 0.24 and 0.28; 5.2 and 6.3 |
| Median time to the first vote | 5.0 s | 7.9 s |
| After 333 are killed | A block within 1.44 s | **No block in the remaining 70 s** |

The machines were saturated: the tunnel of one took 0.66 of its single thread, and the validators had more threads waiting than running. Two machines were not ready at the start, and about 14 validators of the slowest were 20 to 170 blocks behind at the kill. All 667 survivors were needed, so no quorum was current. But those did not catch up during the halt, and 364 survivors stopped answering status calls. The checker reported the halt and the two late machines, and no violation of safety.

## Eight cores

25 validators of 8 cores with AVX-512, five in each region, and five clients of 8 cores ran commit 7589ef32 with 10 million accounts and an MTU of 60,000. Each column is one step of 10 to 20 s. The checker found no violation in either run.

| Plain transfers, 500 ms blocks | 100,000 | 130,000 | 160,000 | 190,000 | 220,000 |
|---|---|---|---|---|---|
| p99, s | 1.10 | 1.05 | 1.22 | 1.02 | 1.22 |
| Cores of the median validator | 1.9 | 2.4 | 3.1 | 3.8 | 4.4 |

| Payments with IDs, 250 ms blocks | 20,000 | 50,000 | 70,000 | 85,000 | 100,000 |
|---|---|---|---|---|---|
| p99, s | 0.57 | 0.79 | 1.11 | 1.70 | 3.4; 0.08% refused |
| Cores of the median validator | 1.0 | 2.2 | 3.1 | 3.5 | 4.4 |
| Validators committed after the cutoff: half, 90%, last, ms | 205, 220, 230 | 235, 252, 273 | 252, 282, 3,400 | 323, 1,361, 4,523 | 428, 3,158, 5,917 |

Plain transfers did not reach their limit. Payments with IDs cost 44 µs each against 20, and **the tail stands in the way of 100,000 at 1 s**: the median validator commits within 430 ms on half of its cores, but from 70,000 the slowest fall into a catch-up that replays no faster than the network. In a profile at 100,000, the state takes about 37%, garbage collection 20% and signatures 7%.

## The reference fleet

[Performance](../docs/performance.md) has the machines and the results. Four runs followed each other on them, and the checker found no violation in 47 million receipts.

| Run | Build | Steps in tx/s and seconds | Cores lost to other tenants: median machine; the client of us-east |
|---|---|---|---|
| Control | Releases 3, 4 and 5.1 | The main job, then `20000:5,40000:60,45000:60,50000:60,55000:55` | 0.10; 0.15 |
| First | 5c3231be | The main job, `3000:15,10000:40`, then 100 ms blocks and restarts at `3000:45,10000:60,3000:45` | 0.11; 0.54 |
| Limits | 8d55155a without 31b27e5d, then with it | [Below](#high-rates), then overload and narrow links | 0.10; 0.84 |
| Second | 8d55155a | As the first, then six outages at 10,000 | 0.15; 1.28 |

The budget ended there. So no rate had its 120 s, short blocks had 150 s instead of 8 minutes, and payments with IDs did not run on this fleet.

### Where the time goes

Stages are milliseconds from the cutoff until half, 90% and the last of the validators had finished them. The limit counts three one-way delays and three fsyncs; a receipt's adds the hop to the proposer and the wait for a cutoff. Only release 6 records timelines, so the first column covers 63 to 105 validators.

| | Limit | The main job's second burst | Version 6, 10,000: first run | Second run | 100 ms, 10,000, restarts: first run | Second run | 57,000 |
|---|---|---|---|---|---|---|---|
| Receipt: p50; p99 | 732; 1,270, or 282; 423 at 100 ms | 855; 1,399 | 839; 1,387 | 917; 1,490 | 419; 638 | 483; 751 | 1,154; 2,206 |
| Proposal | 44, 99, 99 | 120, 228, 1,418 | 78, 134, 175 | 112, 210, 5,146 | 48, 117, 2,212 | 57, 169, 9,707 | 195, 279, 3,495 |
| Executed | 44, 99, 99 | 129, 241, 1,699 | 94, 162, 432 | 131, 247, 5,379 | 60, 132, 2,218 | 72, 188, 9,707 | 240, 573, 4,379 |
| Commit certificate | 179, 227, 227 | 274, 376, 1,699 | 241, 294, 509 | 290, 396, 5,379 | 220, 279, 2,218 | 243, 349, 9,707 | 438, 605, 4,379 |
| Committed | 180, 227, 227 | 294, 400, 1,699 | 256, 313, 535 | 312, 419, 5,379 | 224, 285, 2,218 | 252, 360, 9,707 | 493, 733, 4,498 |
| Of a height: computing; transfer; disk | | 0%; 1%; 2% | 1%; 0%; 2% | 1%; 0%; 3% | 3%; 2%; 4% | 3%; 2%; 5% | 5%; 1%; 7% |
| Waiting for the cutoff; the proposal; votes | | 70%; 13%; 14% | 73%; 10%; 14% | 69%; 11%; 16% | 7%; 19%; 66% | 9%; 20%; 61% | 48%; 21%; 19% |
| All execution and checks, beside the waits | | 17% | 20% | 26% | 25% | 32% | 94% |
| Cores of the node; of its machine | | 0.38; 0.67 | 0.42; 0.64 | 0.44; 0.68 | 0.62; 0.92 | 0.61; 0.97 | 1.06; 1.33 |
| Why the last were last | | The proposal, 55% | The proposal, 64% | The proposal, 58% | The previous height, 52% | The previous height, 48% | Computing, 51% |

The main job's p99 is 1.12 times its limit, and seven tenths of a height are the wait for the cutoff. Only a shorter interval removes that.

### What stands in the way

- **1.4 s in a burst under version 6, and 0.6 s with short blocks.** The first run met the former and missed the latter by 26 ms. The second missed both. Its machines lost more CPU time, and it was already 86 ms slower in the first 90 s, in which only releases 4 and 5 ran. So we suspect the machines, but no run separates them from the commits in between. Two validators were then 0.3 to 9 s behind on every height. With short blocks, two thirds of a height are two rounds of votes across the regions, and the p99 follows the slowest tenth of the machines: their proposal came after 169 instead of 117 ms.
- **1.3 times the rate of release 5.1.** It is about equal. At 57,000 tx/s, half of the validators commit within 0.5 s and the median machine has 0.67 core idle, but the slowest are 2 to 4 s behind, and their clients make the p99. A lagging node keeps accepting payments whose receipts it delivers late. Sending those clients elsewhere is not built.
- **85% of the capacity in the worst 10 s of an overload.** It was 69% and 83%. In the first, blocks held 32,000 to 58,000 transactions for six seconds after the step from 10,000 tx/s, while the admission limits rose. The [third fleet's](lanes-on-the-fleet.md#the-third-fleet) 94% followed steps that were already near the capacity.
- **Three times the capacity** needs more than five client machines of 4 cores. They sent 1% of all lines over 7.5 s late, so the accepted p99 of 12 s and the recovery after 11 s measure them, and not the network.

### High rates

[Relieving the owners of lanes](lane-capacity.md) had shown no gain on one machine, so one run had both builds, with a rolling restart between them.

| Accepted p99 in s; refused | Without 31b27e5d | With it | Release 5.1 |
|---|---|---|---|
| 50,000 after 10,000, for 30 s | 2.31; 21,027 | 2.27; 394 | 1.70; 0, for 60 s after 45,000 |
| 57,000, for 40 and 60 s | 2.75; 13,754 | 2.21; 0 | 2.09; 0 at 55,000 |
| 65,000, for 25 and 60 s | 2.40; 0 | 3.69; 44,447 | Not run |

It is better at the two rates near the limit of 2 s, and worse at the third. One run of each, in a fixed order, proves neither. We kept it, because all later steps ran with it. No round failed with either build.

### A failed third

| Slowest receipt; longest block gap, s | 1 s blocks | 100 ms blocks |
|---|---|---|
| Killed | 2.7; below 1.5 | 1.8; below 1.5 |
| Paused | **3.9**; 2.4 | **5.0**; 2.4 |
| Cut off | **6.4**; 3.1 | **9.7** with 4,874 refusals; 4.0 |

The targets were 3 s and 2 s, so only the kills meet them.

- **A pause** cost 2.9 and 3.6 s at its start. With 1 s blocks, the 3.9 s came at the return, for which we [reverted the faster downloads](rejoin-at-short-blocks.md#the-servers-limit). With short blocks, the 5.0 s came in the middle of the pause, with two gaps of 1.9 s in round 0, while every remaining machine was needed.
- **A cut** had never run on a fleet. The slowest receipts are those of the first three seconds, and the rest of the outage costs about 2 s. We infer that the cut-off nodes accept payments until they stop being current, which takes up to 5 s, and that their clients wait that long. With short blocks, three rounds also failed, the lowest block limit fell to 1,299 transactions, and the limits `origin`, `ramp` and `window` refused payments for seven seconds. This is not fixed.

### Wrong guesses

- We expected regional collectors to need only a test of their election at 1,000 validators. The first real start halted.
- We sized the second run of 1,000 at 60 machines to save budget, expecting lanes to be cheaper than segments. At 3,000 tx/s they send more messages, and the saturation left the comparison with release 5 open.
- We took the third fleet's 2.7 s for a failed third, although it had covered no cut, and its machines had lost half as much CPU time.
