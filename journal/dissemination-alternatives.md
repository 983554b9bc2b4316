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

At the median, streaming reaches the quorum 90 ms sooner than whole blocks at 3,000 tx/s and 171 ms sooner at 10,000. Batches reach it another 18 to 26 ms sooner and use about a third of the median bandwidth, but give clients no lower latency and cost 0.21 core more. Relayed votes add 39 ms and save 0.03 core. Not run on the fleet: 500 and 1,000 validators, and all load at one node.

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

Streamed segments and direct votes stay. Batches need up to 596 messages a second from each of 150 validators, twice as many as the votes, and depend on every origin instead of one proposer. Relays add a hop to each phase. They should win once votes saturate the CPU: at 1,000 validators, direct votes cost each about 2,000 messages, or 0.55 core-seconds, a block.

## What failed

The first version dialed at a fixed rate for each validator. With 82 validators on one busy machine, 89% of the sessions were still missing after 15 s. It now bounds the dials in progress on each machine; 82 validators then lacked 21% after 30 s, at a load average near 300, and 60 connected within 15 s. The ledger had a similar problem: see [large-networks.md](large-networks.md).
