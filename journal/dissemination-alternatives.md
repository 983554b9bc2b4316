# Whole blocks, streamed segments or batches; direct or relayed votes

## Problem

The ledger streams a block as segments and sends each vote to every validator. A model of the message pattern alone, without cryptography, put all designs within 65 ms of each other up to 20,000 tx/s. It could not show the reason for streaming, which is to verify signatures before the cutoff, and it assumed equal load at every validator, which favors batches.

## Designs

| Design | Behavior |
|---|---|
| `whole` | Validators forward to the proposer five times a block. At the cutoff it erasure-codes the block through sampled relays. |
| `streamed` | The same, but the proposer sends a segment as often as every 120 ms. |
| `batches` | Each validator broadcasts its own transactions four times a block: directly up to 32 KiB, else erasure-coded. The proposal lists the batches that the proposer holds. |
| `direct` | Every vote goes to every validator. |
| `relayed` | Every vote goes to 16 relays, sampled for each phase. Each validator receives the certificate from two of them. |

## Method

`experiments/dissemination` runs the fault-free path of each on the ledger's transport, erasure coding and signature verification, one process for each validator. It has no state, execution, disk or clients. Cutoffs follow a fixed schedule, and all variants have the same proposers. Arrivals are Poisson, spread over the nodes with Zipf exponent 0.5 (`zipf`) or all at one (`single`).

    cd experiments/dissemination && CGO_ENABLED=0 go build -o ../../bin/ . && cd ../..
    bin/dissemination run --validators 8 --blocks 6 --output-directory results {whole,streamed,batches}/direct/{zipf,single}/3000
    bin/dissemination merge results

On a fleet, every machine adds `--hosts`, `--machine-index` and `--start-time`, as in [devnet.md](../docs/devnet.md#fleets).

Latency runs from a transaction's arrival to the precommit quorum at its node; one that never commits counts as infinite. The first and last block are not measured. Messages and bytes are what one validator sends, without pings and framing. Cores are the whole machine's.

## On loopback

One run of four measured blocks a row, on 8 cores that were saturated and shared with other work (load average 39 to 125). Message and byte counts are reliable. Times mostly show contention for CPU, and the cores column says nothing here.

| Validators | Variant | Latency p50, p99 ms | Cutoff to quorum p50, p99 ms | Messages/s median, max | MB/s median, max | Cores median, max | Missing peers |
|---|---|---|---|---|---|---|---|
| 8 of 8 | whole/direct/zipf/3000 | 687, 1184 | 178, 209 | 25, 26 | 0.82, 0.86 | 6.62, 6.63 | 0 |
| 8 of 8 | whole/direct/single/3000 | 752, 1250 | 233, 287 | 22, 26 | 0.78, 1.32 | 7.34, 7.34 | 0 |
| 8 of 8 | streamed/direct/zipf/3000 | 554, 1045 | 36, 52 | 49, 51 | 0.85, 0.91 | 7.97, 7.97 | 0 |
| 8 of 8 | streamed/direct/single/3000 | 569, 1066 | 58, 78 | 47, 51 | 0.80, 1.40 | 7.93, 7.93 | 0 |
| 8 of 8 | batches/direct/zipf/3000 | 581, 1089 | 62, 86 | 65, 68 | 0.67, 0.84 | 7.97, 7.98 | 0 |
| 8 of 8 | batches/direct/single/3000 | 583, 1074 | 66, 105 | 38, 44 | 0.76, 0.89 | 7.94, 7.95 | 0 |
| 60 of 60 | streamed/relayed/zipf/100 | 1079, 1748 | 547, 857 | 38, 68 | 0.02, 0.67 | 7.97, 7.98 | 0 |
| 60 of 60 | streamed/direct/zipf/100 | 1090, 1714 | 573, 858 | 120, 164 | 0.01, 0.71 | 7.99, 8.00 | 0 |

Whole blocks take 140-175 ms longer from cutoff to quorum than segments, since all verification follows the cutoff. Batches and segments are within the noise. Relays cut the median validator's messages to a third at 60 validators, and gain no time when all share one machine.

## On the reference fleet

One run with 150 validators and about 10 s per variant, so differences of a few tens of milliseconds may be noise.

| Validators | Variant | Latency p50, p99 ms | Cutoff to quorum p50, p99 ms | Messages/s median, max | MB/s median, max | Cores median, max | Missing peers |
|---|---|---|---|---|---|---|---|
| 150 of 150 | whole/direct/zipf/3000 | 863, 1567 | 325, 723 | 345, 412 | 1.49, 5.64 | 0.35, 0.49 | 0 |
| 150 of 150 | whole/direct/zipf/10000 | 953, 1680 | 409, 737 | 387, 472 | 4.08, 10.06 | 0.50, 0.66 | 0 |
| 150 of 150 | streamed/direct/zipf/3000 | 775, 1471 | 235, 527 | 387, 515 | 1.89, 5.22 | 0.37, 0.54 | 0 |
| 150 of 150 | streamed/direct/zipf/10000 | 781, 1463 | 238, 530 | 451, 620 | 5.28, 13.30 | 0.54, 0.76 | 0 |
| 150 of 150 | batches/direct/zipf/3000 | 810, 1478 | 209, 506 | 894, 958 | 0.59, 3.98 | 0.58, 0.79 | 0 |
| 150 of 150 | batches/direct/zipf/10000 | 811, 1456 | 220, 513 | 915, 979 | 1.68, 10.99 | 0.75, 0.97 | 0 |
| 150 of 150 | streamed/relayed/zipf/3000 | 823, 1518 | 274, 597 | 101, 253 | 1.71, 6.82 | 0.34, 0.51 | 0 |

At the median, streaming reaches the quorum 90 ms sooner than whole blocks at 3,000 tx/s and 171 ms sooner at 10,000. Batches reach it another 18 to 26 ms sooner and use about a third of the median bandwidth, but give clients no lower latency and cost 0.21 core more. Relayed votes add 39 ms and save 0.03 core. Not run on the fleet: all load at one node.

## At 500 and 1,000 validators

60 machines of 8 cores, 12 in each reference region, ran 8 or 9 validators each, then 16 or 17, with `GOMAXPROCS=2`. Each row is one run, in the order shown: 8 measured blocks at 500 (`--blocks 10 --heap-mib 384`) and 6 at 1,000 (`--blocks 8 --heap-mib 576`). The interval is 1 s unless the variant names another. The rows at 10 tx/s isolate the votes.

| Validators | Variant | Latency p50, p99 ms | Cutoff to quorum p50, p99 ms | Messages/s median, max | MB/s median, max | Cores median, max | Missing peers |
|---|---|---|---|---|---|---|---|
| 500 of 500 | streamed/relayed/zipf/1000/2000ms | 1398, 2396 | 326, 417 | 25, 157 | 0.11, 5.95 | 1.14, 1.53 | 0 |
| 500 of 500 | streamed/direct/zipf/1000/2000ms | 1486, 2503 | 409, 538 | 501, 595 | 0.06, 4.85 | 1.57, 1.94 | 0 |
| 500 of 500 | streamed/relayed/zipf/10 | 829, 1409 | 286, 417 | 32, 156 | 0.00, 0.70 | 0.80, 1.14 | 0 |
| 500 of 500 | streamed/direct/zipf/10 | 924, 1442 | 356, 472 | 998, 1061 | 0.11, 0.40 | 2.14, 2.75 | 0 |
| 500 of 500 | streamed/relayed/zipf/3000 | 872, 1396 | 297, 386 | 98, 348 | 2.54, 12.07 | 1.63, 2.10 | 0 |
| 500 of 500 | streamed/direct/zipf/3000 | 962, 1489 | 381, 500 | 1063, 1313 | 2.57, 15.31 | 2.98, 3.68 | 0 |
| 1000 of 1000 | streamed/relayed/zipf/1000/3000ms | 1957, 3461 | 377, 479 | 12, 178 | 0.00, 9.20 | 1.99, 2.51 | 0 |
| 1000 of 1000 | streamed/direct/zipf/1000/3000ms | 3192, 4996 | 1587, 2411 | 667, 835 | 0.08, 7.50 | 3.76, 4.49 | 0 |
| 1000 of 1000 | streamed/relayed/zipf/10/2000ms | 1293, 2456 | 328, 425 | 16, 110 | 0.00, 1.19 | 1.21, 1.62 | 0 |
| 1000 of 1000 | streamed/direct/zipf/10/2000ms | 3085, 5543 | 1880, +Inf | 999, 1083 | 0.11, 1.07 | 4.20, 4.77 | 0 |
| 1000 of 1000 | streamed/relayed/zipf/1000 | 954, 1549 | 381, 540 | 33, 366 | 0.00, 14.44 | 2.07, 2.89 | 6 |
| 1000 of 1000 | streamed/direct/zipf/1000 | +Inf, +Inf | +Inf, +Inf | 1332, 1863 | 0.15, 18.69 | 4.57, 5.10 | 0 |

At 500, relays reach the quorum 70 to 84 ms sooner at the median, and with 1 s blocks they save 0.16 core for each validator. Direct votes still hold that interval at a p99 of 1.49 s.

At 1,000, direct votes need 1.6 s to reach the quorum even with 3 s blocks. With 2 s blocks they fall behind at almost no load, and with 1 s blocks most transactions do not commit before the variant ends. Relays need 0.33 to 0.38 s at every interval.

That collapse is a limit of the machine rather than of one validator. Doubling the set on the same machines quadruples the votes that each sends, from 8,300 to 33,000 a block. The median machine sent at most about 22,000 messages a second, with only 4.6 of its 8 cores busy, and retransmitted 5,800 to 8,700 TCP segments a second, against under 100 with relays. The network tunnel that its validators share is the likely bottleneck; it was not profiled. A validator with a machine of its own would send 2,000 votes a block, a quarter of what a machine sustained at 500. That layout was not run.

## Under faults

These follow from the designs and were not measured.

| Design | A crash | A Byzantine validator |
|---|---|---|
| `whole` | The code covers failed relays. After a failed proposer, validators forward again. | A proposer can withhold its block, which costs a round. |
| `streamed` | The same, and signatures that were already verified stay cached. | The same; it can also stream segments that it never proposes. |
| `batches` | A failed proposer loses nothing. An origin that fails during a broadcast leaves a batch that only some hold, so the rest must pull it. | Any validator can cause such pulls at every height, unless batches carry availability certificates, which add a round trip. |
| `direct` | No effect while a quorum remains. | No effect. |
| `relayed` | With a third of the validators down, a ninth of the rest lose both relays in each phase and need a timeout and a fallback. | Relays can withhold certificates, but not forge them. |

## Choice

Streamed segments and direct votes stay. Batches need up to 596 messages a second from each of 150 validators, twice as many as the votes, and depend on every origin instead of one proposer.

Relays add a hop to each phase, so they lose 39 ms at 150 validators, the size that the ledger is built for. They gain about 80 ms at 500, which does not justify a second voting path with its own timeout and fallback. At 1,000 they are the better design, and the only one that held 1 s blocks here. The ledger does not implement them; add them before running a set of that size on shared machines.

## What failed

The first version dialed at a fixed rate for each validator. With 82 validators on one busy machine, 89% of the sessions were still missing after 15 s. It now bounds the dials in progress on each machine; 82 validators then lacked 21% after 30 s, at a load average near 300, and 60 connected within 15 s. The ledger had a similar problem: see [large-networks.md](large-networks.md).

On the 60 machines, connections were complete 10 s after launch at 500 validators, and after 31 s at 1,000 (1.5 million connections).

We expected direct votes to fail by exhausting the CPU, at 0.55 core-seconds a block for each of 1,000 validators. They cost 0.32 to 0.36 more than relayed ones, and failed with over three cores of the median machine idle.
