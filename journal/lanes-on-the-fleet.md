# Lanes, collectors and the measured deadline on 150 machines

[A third fleet](#the-third-fleet) ran the changes that the first two caused.

## The questions

One machine holds 25 validators under load, or 60 nearly idle. That leaves open what only 150 processes with their own cores and links can show:

1. A relay copies each batch to 29 peers, not to 4. Do lanes still carry 10,000 tx/s at 100 and 50 Mbit/s, and do they keep their goodput under overload?
2. Does a height cost under 70 ms of CPU time with regional collectors? The overlap of heights depends on that.
3. What is the p99 with short blocks, and the slowest receipt when 49 validators with the proposers fail?
4. Does the switch from segments to lanes fail a round?

The smallest cluster that answers these is the reference fleet itself. A short run comes first, so that its findings can be fixed before the second.

## The answers

1. **Lanes do not collapse, but they are slower than segments at high rates.** 10,000 tx/s have a p99 of 1.43 s at 100 Mbit/s and 1.74 s at 50. No round failed at 130,000 tx/s. But release 5.1 held 45,000 tx/s at 1.89 s on the machines on which version 6 took 2.43 s at 35,000.
2. **Yes.** A whole node uses 0.29 core for 5.2 heights a second and 3,000 tx/s, so a height costs at most 56 ms, or 74 ms on the slower fleet. The transfers are part of that: short blocks add only 0.10 core to the cost of 1 s blocks with direct votes.
3. **0.53 to 0.57 s on one fleet, and 0.65 to 0.67 s on the other.** When a third fails, receipts take 2 to 10 s, and a pause causes refusals.
4. **No.** The slowest receipt near the activation took 2.4 s, just after the regions were recorded.

## Method

150 AMD EPYC machines of 2 cores with AVX-512, five clients of 4 cores, the reference round trips and an MTU of 60,000. The network's tunnels use the machines' cores. Regions are preferred in the order us-east, us-west, eu-west, eu-central, asia. Every figure is one step of 15 to 45 s in one run of `devnet run --steps`, so no rate was held for two minutes. The runner lifts the limit on failing transactions, of which these traces have none.

| Fleet | Commit | Accounts | Cores lost to other tenants: median; worst |
|---|---|---|---|
| A | c0ae0a76 | 1 million | 0.07; 0.74 |
| B | b1aef6fa, then release 5.1 and c0ae0a76 as controls | 10 million | 0.16 to 0.22; 1.14 |

The checker found no violation in the four runs of release 6, with 18 million receipts. In the control of release 5.1, one validator was not ready at the start, which it reports as a `run_failure`.

## Results

p99 in seconds, unless stated. A refusal counts as infinite.

| | A | B | Release 5.1 on B | c0ae0a76 on B |
|---|---|---|---|---|
| 1 s blocks, 3,000 tx/s | 1.29 | 1.35 | | |
| 10,000 | 1.32 to 1.34 | 1.37 to 1.42 | 1.53 | 1.38 |
| 35,000 | 1.63 | **2.43**; 1,753 refused | 1.79 | 2.76; 1,667 refused |
| 45,000; 50,000 on A | 2.33; 6 refused | **8% refused** | 1.89 | 3% refused |
| 55,000 | | 23% refused | 7.5; one failed round | |
| 100,000 on A, 130,000 on B: tx/s; worst 10 s; accepted p99 | 58,200; 82%; 3.6 | 48,500; 84.6%; 4.9 | | |
| Seconds until p99 ≤ 2 s afterwards | | 1 | | |
| 10,000 tx/s at 100 and at 50 Mbit/s | Not run; 1.64 | 1.43; 1.74 | | |
| Overload at 50 Mbit/s: tx/s; accepted p99 | 16,800; 5.0 | 16,300; 4.6 | | |
| Bytes to peers for each transfer at 10,000 tx/s | 151 | 155 | 304 | 160 |
| 100 ms blocks, 3,000 and 10,000 tx/s | 0.53; 0.57 | 0.65; 0.67 | | 0.64; 1.05 |
| Machine cores at 3,000 tx/s with 100 ms blocks | 0.50 | 0.54 | | |

The last column shows that B's worse figures come from its machines and its larger state, and not from the later commits. Each link limit began 4 to 6 s into its step.

A rolling upgrade from 5 to 6 within 90 s on B failed no round and refused nothing. Its p99 was 1.45 s at 3,000 tx/s, 1.68 s in a burst during the upgrade, and 1.42 s in a burst under version 6. There is no control for it on the same machines.

Validators 0 to 48 failed for 10 to 15 s at 10,000 tx/s. They include all of us-east, and so every proposer of round 0 and that region's lane owner.

| Slowest accepted receipt, s; refusals | A, 100 ms | B, 100 ms | B, 1 s |
|---|---|---|---|
| Paused | 3.7; 833 | **10.2**; 1,537 | **6.2**; 1,058 |
| Killed | 2.1; 1 | 3.3; 0 | 3.0; 0 |

From launch to first vote, those killed took a median of 15.2 s on A. After [the fix](rejoin-at-short-blocks.md) they took 9.6 s on B, over both intervals, and up to 21.7 s. The simulator had predicted 3.4 s.

## Where the time goes

Fleet B, b1aef6fa. Stages are milliseconds from the cutoff until half, 90% and the last of the validators had finished them.

| | Limit | 100 ms, 3,000 | 1 s, 10,000 | 1 s, 35,000 | 50 Mbit/s, overload |
|---|---|---|---|---|---|
| Receipt: p50; p99 | 286; 428, or 737; 1,274 with 1 s | 430; 649 | 835; 1,372 | 1,216; 2,357 | 2,155; 4,638 |
| Proposal | 45, 100, 100 | 33, 77, 128 | 81, 126, 174 | 171, 219, 296 | 276, 434, 18,610 |
| Executed | 45, 100, 100 | 36, 84, 209 | 92, 177, 622 | 204, 356, 855 | 347, 515, 19,608 |
| Commit certificate | 183, 230, 230 | 207, 229, 281 | 248, 282, 626 | 391, 435, 867 | 583, 626, 19,608 |
| Committed | 183, 231, 234 | 213, 242, 326 | 264, 301, 681 | 442, 565, 915 | 603, 660, 19,608 |
| Of a height: computing; transfer; disk | | 2%; 1%; 5% | 2%; 0%; 2% | 2%; 0%; 7% | 3%; 3%; 3% |
| Waiting for the cutoff; the proposal; votes | | 1%; 19%; 73% | 72%; 9%; 15% | 52%; 22%; 16% | 39%; 28%; 23% |
| All execution and checks, beside the waits | | 13% | 22% | 92% | 41% |
| Cores of the node; threads waiting for one | | 0.34; 0.49 | 0.41; 0.62 | 0.93; 1.69 | 0.56; 1.05 |
| Why the last were last | | The previous height, 38% | Computing, 47% | Computing, 56% | Transfer, 32% |

The limit counts three one-way delays and three fsyncs, with the proposer anywhere, so a proposal from a preferred region arrives sooner. Accepted receipts only are counted.

With short blocks, a height is within 17% of its limit, and three quarters of it is the wait for two rounds of votes. Only overlapping heights can remove that wait.

## What stands in the way

- **High rates.** At 35,000 tx/s a node with lanes uses 0.93 core, and one with segments 0.75, although that receives twice the bytes. No single function explains it: at saturation, the state takes 28% of a profile, signatures 15%, and the largest function 7%. Staging the prefixes, which arrive every 100 ms, takes 19%, so repeated hashing is the first suspect. Lanes also lack signature hints. There is no profile of release 5.1 from these machines.
- **Refusals come before the processors are full.** At 45,000 tx/s the machines use 1.4 of 2 cores, lanes queue for 10 ms, and no round fails. Goodput then still grows with the offered load, from 40,700 to 48,500 tx/s. So the windows or the backlog limit refuse what the network could carry. Which of them does is not measured.
- **A failed third.** Every remaining validator is needed, so each height waits for the slowest machine: with 1 s blocks the median receipt stayed at 2 to 4 s for the whole pause. The simulator has no such machines, and reproduces neither that nor the refusals. Its window fix after fleet A shows no gain here.
- **Narrow links** carry 22 of 50 Mbit/s under overload, and 5% of the batches are pulled, nearly all of them in vain. The simulator reaches 27,400 tx/s.
- **One validator falls 19 s behind** under overload at 50 Mbit/s, because relays keep pushing batches to it while it downloads. That cause is suspected only.

## Wrong guesses

- We expected lanes to be at least as fast as segments on fast links, since they send half the bytes. No run on one machine had compared the two at high rates before the switch.
- Fleet A suggested that short blocks meet 0.6 s. Machines that lose 0.2 core miss it, with the same code.
- `bytes on the wire` is 3.5 times the bytes to peers here, and under 2.5 times on one machine. It probably counts the tunnel's interface as well, so this page omits it.

## The third fleet

Commit 488fb8b7 has [overlapping heights](overlap.md), the changes for [capacity](lane-capacity.md) and those for [faults](lanes-under-faults.md). The question was whether their gains in the simulator and on one machine hold on 150. The method is as above, with 10 million accounts. These machines **lack AVX-512**, and lost a median of 0.03 to 0.08 core to other tenants, and 0.8 at worst. So only release 5.1 on the same machines is a control; fleet B is not. The checker found no violation in the three runs, with 14 million receipts.

| p99 in seconds | Version 6 | Release 5.1 |
|---|---|---|
| 1 s blocks, 10,000 tx/s | 1.35 and 1.43 | 1.50 |
| 35,000 | 1.48 | 1.63 |
| 45,000 | **3.1**; 0.4% refused; one failed round | 13.8 |
| 55,000: tx/s; accepted p99 | 45,600; 3.6; one failed round | 33,400; 24.5; two failed rounds |
| 80,000: tx/s; worst 10 s; accepted p99 | 51,400; 96%; 4.7 | Not run |
| 150,000 | 51,100; 94%; 3.9. The p99 was below 2 s again after 1 s | Not run |
| 10,000 tx/s at 50 Mbit/s | 1.67 | Not run |
| Overload at 50 Mbit/s: tx/s; accepted p99 | 15,900; 4.0 | Not run |
| 100 ms blocks, 3,000 and 10,000 tx/s | 0.53; 0.56 | Not run |

| A third fails at 10,000 tx/s: slowest receipt in seconds | 100 ms | 1 s |
|---|---|---|
| Paused | **3.0** | 2.7 |
| Killed | **2.2** | 2.7 |

No payment was refused in the end, although nodes refused up to 31 submissions a second, which the clients repeated. From launch to first vote, those killed took a median of 9.2 s, and up to 14.7 s.

| | Limit | 100 ms, 3,000 | 1 s, 10,000 | 1 s, 35,000 | 1 s, 150,000 | 50 Mbit/s, overload |
|---|---|---|---|---|---|---|
| Receipt: p50; p99 | 286; 428, or 737; 1,274 with 1 s | 372; 527 | 829; 1,347 | 941; 1,477 | 1,960; 3,873 | 2,211; 4,044 |
| Proposal: half, 90%, last | 45, 100, 100 | 41, 83, 94 | 83, 122, 150 | 128, 170, 186 | 260, 312, 30,980 | 294, 447, 25,329 |
| Executed | 45, 100, 100 | 41, 84, 119 | 90, 136, 356 | 149, 205, 595 | 334, 680, 30,980 | 400, 630, 25,997 |
| Commit certificate | 183, 230, 231 | 210, 228, 250 | 243, 262, 374 | 310, 331, 598 | 580, 718, 30,980 | 639, 697, 25,997 |
| Committed | 183, 231, 231 | 214, 232, 276 | 257, 277, 426 | 345, 382, 670 | 665, 884, 30,980 | 671, 736, 25,997 |
| Of a height: computing; transfer; disk | | 0%; 1%; 4% | 1%; 0%; 2% | 1%; 0%; 5% | 6%; 1%; 10% | 4%; 6%; 3% |
| Waiting for the cutoff; the proposal; votes | | 2%; 18%; 76% | 75%; 9%; 14% | 65%; 15%; 15% | 33%; 31%; 20% | 33%; 29%; 25% |
| All execution and checks, beside the waits | | 9% | 22% | 67% | 121% | 49% |
| Cores of the node; of its machine | | 0.42; 0.66 | 0.46 | 0.91; 1.22 | 1.14; 1.50 | 0.66 |
| Why the last were last | | The previous height, 65% | The proposal, 59% | Computing, 36% | Computing, 56% | Transfer, 49% |

- **Short blocks.** Heights overlap, at 7.7 a second against 5.2 on fleet A, and the p99 is 1.23 times its limit. It equals fleet A's, which had faster machines and a tenth of the state; no serial run on these machines shows the overlap's gain alone.
- **High rates.** Both releases hold 35,000 tx/s and neither holds 45,000, so the steps do not separate them. The machines use the same CPU time with both, and version 6 keeps its goodput where release 5.1 loses it. Under overload the median machine still has half a core idle.
- **Under overload the slowest validator falls up to 31 s behind,** on fast links too. The others commit without it. It needed over 25 s at 10,000 tx/s to be current again.
