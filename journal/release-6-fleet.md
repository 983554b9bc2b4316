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
