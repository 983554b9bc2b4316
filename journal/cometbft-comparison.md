# Comparing with CometBFT

## Problem

A ratio to CometBFT means little unless CometBFT is tuned and neither JSON-RPC nor its application is the limit. The [benchmark](../benchmarks/cometbft/README.md) therefore reuses the ledger's load generator and verifier, and omits work that the ledger does.

## Choices

These come from reading the v1.0.1 source and from estimates. No gain was measured by itself.

| Question | Options | Choice |
|---|---|---|
| Peers | Each of a height's 300 votes is sent and announced on each link, and a busy link flushes 100 times a second at 10 ms. At 275 µs per packet, a full mesh of 150 needs about 4 cores for sending alone, and 8 peers 0.2. A sparse graph that ignores regions crosses them several times per phase. | Four peers in the region and one in each other region: one long hop. |
| Transaction gossip | Flooding sends one message per transaction and link. The built-in fanout limit k picks the first peers to connect, so about e^-k of the nodes would receive nothing and propose almost empty blocks. | A tree of unconditional peers, which the limit exempts, and the limit at 1. It tolerates few failures, and the run has none. |
| Signatures | `CheckTx` sees one transaction at a time. A batch in `FinalizeBlock` delays the height. | Background batches every 100 ms; the block verifies only the rest. |
| Several transfers per CometBFT transaction | It would amortize the mempool's cost. | Not done: it is another workload, or a second mempool in front of CometBFT's. |

No setting removes the consensus reactor's 100 µs polling timer. The source was left unmodified.

## Local check

Four validators and the client in one process, pinned to 4 cores of a shared machine at load averages around 40 to 70. One run per row, with `--rate 3000,10000`; the first had a third step of 20,000.

| Gossip | p99 at 3,000 (ms) | Cores | Committed/s at 10,000 | p99 at 10,000 (ms) | Cores |
|---|---|---|---|---|---|
| tree, 7 s steps | 937 | 1.11 | 3832 | 11152 | 1.51 |
| tree, 10 s steps | 892 | 1.19 | 2946 | infinite | 1.26 |
| flood, 10 s steps | 1357 | 1.47 | 8028 | 4450 | 2.16 |
| tree, 10 s steps | 329 | 1.36 | 8282 | 3432 | 2.21 |

An earlier measurement of a tuned CometBFT on 4 shared cores had p99 1.15 s at 3,000 tx/s and was unstable at 10,000, which agrees. At 10,000 the process got only a part of its 4 cores, so those columns neither show CometBFT's limit nor rank the two kinds of gossip.

## On the reference fleet

150 validators of 2 cores in five regions, the default settings above, one run each, in the same hour and on the same machines as the ledger's runs.

| Offered tx/s | Duration | Committed/s | p50 (ms) | p99 (ms) | Cores, median |
|---|---|---|---|---|---|
| 500 | 10 s | 451 | 660 | 921 | 0.50 |
| 1,500 | 10 s | 1,437 | 683 | 958 | 0.58 |
| 3,000 | 10 s | 2,900 | 701 | 996 | 0.66 |
| 5,000 | 10 s | 4,915 | 786 | 1,110 | 0.78 |
| 8,000 | 10 s | 7,162 | 1,038 | 2,454 | 0.91 |
| 6,500 | 120 s | 6,467 | 956 | 2,422 | 0.87 |

We expected vote gossip to saturate these machines near 2,000 tx/s, and a ratio of ten. That was wrong. With eight peers chosen by region and a tree for transactions, CometBFT commits 2.4 blocks a second, and at 3,000 tx/s its latency is lower than ours because it does not wait for a 1 s interval. Its limit at a p99 of 2 s lies between 5,000 and 6,500 tx/s. It does less work per transfer: its application is in memory, and it has no state commitment, receipt proof or client verification.

A second variant (6 peers, 5 ms sleeps, no commit timeout) made 3.2 empty blocks a second, but no transaction was answered. We suspected the settings. The cause was in the benchmark. The summaries show that no validator executed or refused anything, although each proposes from its own mempool, so no transaction had arrived. That run was launched on each machine as soon as the previous one ended. A client ends at its last answer, and validators 8 s after the last step, so the new clients had connected to the old validators. Clients now connect 4 s before the start and log a lost connection.

## Moving to v0.40.1

v0.40.1 is newer than v1.0.1, and adds a mempool in the application that gossips batches, and a QUIC transport. Commit b8e5c1f builds the last benchmark on v1.0.1; both use the ledger's vector verifier.

A batch goes to every peer, so the fanout limit no longer applies, and each node would hash eight copies of each transaction. The application decides what to gossip, so the leaves of the gossip tree now send only their own clients' transactions.

Ten validators and the client in one process with GOMAXPROCS=4, on a shared Xeon at load averages of 15 to 45, one run each of `--peers 8 --topology flat --rate 200,2000 --duration 8s`:

| Variant | Cores at 200 tx/s | Cores at 2,000 | p99 at 2,000 (ms) |
|---|---|---|---|
| v1.0.1, tree | 1.87 | 2.91 | 300 |
| v0.40.1, `flood`, tree | 1.64 | 2.68 | 338 |
| `app`, every node relays | 1.62 | 2.54 | 280 |
| `app`, inner nodes relay (default) | 1.57 | 2.30 | 264 |
| The same with a fanout of 4 | 1.57 | 2.25 | 267 |
| The default with `--libp2p` | 3.23 | 2.93, overloaded | 1,880 |

The libp2p run coincided with the highest load, but its CPU time at 200 tx/s is twice that of TCP for a third of the blocks.

## Tuning v0.40.1 between regions

Ten validators ran on five machines of 2 cores with the reference round trips, in steps of 8 s. Each figure is the p99 of one run in ms.

| Variant | 7,000 tx/s | 10,000 | 13,000 |
|---|---|---|---|
| The settings above | 1,331; 1,040 | 1,941; 1,217 | 2,509 |
| No commit timeout, and gossip delays of 5 ms | 887 | 1,064 | |
| Batches every 50 ms instead of 20 | 1,012 | 1,077 | |
| Packets of 70,000 bytes | 941 | 1,130 | |
| Blocks of at most 1 MiB | 917 | 1,228 | |
| The `flood` mempool | 1,281 | 4,598 | |
| No commit timeout, 50 ms batches and large packets (default) | 981 | 1,178 | 4,168 |
| That with gossip delays of 5 ms | 963 | 1,229 | 2,020 |

After the first sweep, every change seemed to gain 40%. The repetition showed that the first run was an outlier: only the choice of mempool exceeds the spread.

With the defaults, 150 validators had a p99 of 1.23, 1.24, 2.04, 1.70 and 2.61 s in steps of 20 s from 4,000 to 8,000 tx/s, in one run. The highest step within 2 s is thus 7,000 tx/s. It used only 0.75 core, but made half as many blocks at 8,000 as at 4,000, and each larger block delays the next.
