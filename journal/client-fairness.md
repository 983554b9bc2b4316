# Fairness between clients

## Problem

Reading the limits showed four ways for one client to take a whole node: its 250,000 entries in flight exceed the mempool, it could run 16,384 calls in parallel, 10,000 calls a second is more than two cores can serve, and idle connections without a token could hold every connection slot.

## Changes

Measured once with `benchmarks/interfaces -groups contention`, on a node of two cores. Each scenario exercises mainly one change; they were not switched on separately.

| Change | Scenario | Before | After |
|---|---|---|---|
| 1,500 calls a second per core, with excess calls and their refusals delayed | Status polls on 256 connections | Other client's transfers 578 / 1,090 ms; 13.8 CPU-seconds at the node | 545 / 1,035 ms; 7.8 CPU-seconds |
| Statement pages on half the cores | Statements on 64 connections | A page reached its 500 ms limit after 1 of 1,000 entries, which ended the run | Full pages; 550 / 1,040 ms |
| Admission of large batches on half the cores | Resubmissions; new transfers | Not measured, because that run had ended | 547 / 1,037 ms; 892 / 1,494 ms |

Without contention the figure is 540 / 1,030 ms.

## Wrong guesses and limits

Status polling was expected to hurt settlement badly. It saturated the node but added only about 55 ms to p99.

The mempool share (7/8 of what other clients leave) was expected to decide the flood of new transfers. It refused nothing: admission delivered about 44,000 a second, and blocks kept up. Only a unit test exercises it. The flood still adds about 460 ms to p99. That was not profiled; larger blocks and the mempool's arrival order are the likely causes.

Connections without a token are evicted oldest first. Refusing the newest would let idle sockets lock out a valid client at the same address.

## Ten times capacity

Four validators of 2 cores and two client machines of 8; the [command](#overload) is below. Each row is one run. The hosts withheld up to a quarter of a core, and signatures and the state store became faster between rows, so compare failures rather than rates. Clients ignore retry delays unless stated.

| Step | Offered tx/s | Committed | Failed rounds | Finding |
|---|---|---|---|---|
| Start, default SDK | 300,000 | | 1 | The generator was 37 s late: it could not sign that fast, and the SDK's tick held its mutex |
| Sign ahead; a cheaper SDK; one refusal per range of entries | 350,000 | | 2 | Blocks were still full 35 s after the burst. A node read a stream only as fast as it admitted, so its pool never filled and the excess queued in the clients |
| Read and refuse apart from admission; signature checks in a few slots | 380,000 | 32,600 | 5 | Every line was answered. Blocks grew from 42,000 to 75,000 in three steps |
| A full block grows by s/4, where s is the unused fraction of the budget | 380,000 | 29,200 | 0 | A step to 36,000 tx/s needed seven blocks to reach that size |
| Growth of s² | 400,000 | 31,300 | 3 | Too fast near saturation. Twice the proposer sent no block in time |
| The larger of s/4 and s³; a proposer drops what it has not sent 200 ms after the cutoff | 400,000 | 33,800 | 0 | |
| 300 ms, with 24,000 unverified transactions instead of 12,000 and a first block of 38,000 instead of 24,000 | 420,000 | 35,700 | 1 | With the default SDK, 40,000 and none |

The block limit follows the time to the certificate. That time omits the verification before the cutoff, so it stays low until the cores saturate and then rises steeply. A limit derived from CPU use might avoid the remaining overshoot; it was not tried.

Reading and refusing took 3% of the node's CPU for about seven of every eight entries, and admitting the eighth took 12%. The machine, however, spent about half a core outside the node, presumably on receiving 20 MB/s through its tunnel. Reading more slowly would save that, but the excess would again wait instead of being refused. We kept the refusals, and miss 90% of the peak when clients ignore the retry delay.

## A light client under overload

The share rule admits a light client but queues it behind several blocks, and refuses it whenever the pool's limit falls. A client with at most 1/16 of the pool now has priority. Its latency was 5.9 / 12.9 s while rounds failed and 2.7 / 9.3 s once they did not. There was no run without priority.

The tail had another cause, which showed at 42,000 tx/s: a backlog of one block gave a p99 of 9 s. A node learns that a proposer dropped a transaction only at the commit, when the next block is full too, so the oldest transactions missed every block. After two misses a transaction now goes to each proposer at once. The light client then had 2.5 / 7.0 s. We first counted every miss. The simulator showed that disputed transactions then always came first and kept the overdrafts behind them out of each undisputed subset, so only full blocks count.

## Storms on a busy node

The limits above give a storm half the cores, which a busy node does not have. An integral controller on the process's CPU time now scales them. A threshold would alternate between a slow block and a fast one, and a low fixed limit would slow the rerun of a payment file on an idle node; neither was built.

| 20,000 tx/s, with 1,024 status calls open and 100,000 resubmissions a second | p99 | p99 without the storm |
|---|---|---|
| The controller | 3.26 s | 1.27 s |
| An index hit is confirmed in the receipt cache. Opening and reading a segment file for each had cost 0.14 core | 2.16 s | |
| The final build, with the other changes of this page and a faster block pipeline | 1.36 s | 1.15 s |

A storm over more blocks than that cache holds would rebuild a tree for each entry, so loading old blocks has its own rate. That came from reading; only a unit test exercises it. As one node-wide bucket, it let one client cause refusals for all. A fixed share for each client would slow a lone bank that recovers a large batch. So any client may use the first half of the burst and the whole rate, and the second half serves only clients within a sixteenth of the rate.

## One limiter for CPU time

By release 4 a client had four token buckets: calls, reads, unproductive entries and old blocks. Two failures came from the gaps between them.

- A page was charged after it was built, and without a bound. 640 concurrent key lookups all passed first and were charged later, which locked their token out for 30 to over 100 s.
- Block streams were charged to nobody. Four streams of old blocks raised the process's CPU time, the controller cut every client's rates to 1/32, and the client that caused it lost nothing.

| Option | Result |
|---|---|
| A fifth bucket for streams, and a cap on each bucket's debt | Not built. Every client still has its own full rate, so the node's total grows with the number of tokens and only the controller bounds it. |
| Worker slots that measure each call's time, served by least use | Not built. Go has no CPU clock per goroutine, and wall time would charge a client for a slow disk. |
| One backlog of estimated CPU time per client; all backlogs drain at equal rates | Chosen. With half a core, a client with 64 callers of 50 ms and one with a single caller of 1 ms each got 0.2 core within 2%, and a third that needed 0.1 never waited (simulated clock). |

A page now takes its slot before it waits for the debt, so only as many pages as there are slots run uncharged, and capping the debt at 2 s forgives little.

One backlog for everything would let a bank's reconciliation reads delay its own payments. Submissions therefore wait only for the part of the debt that unproductive entries added. The burst is also no longer scaled by the headroom: at a busy node it had shrunk to 31 ms, so the resubmissions of one failover paused their stream.

The first version refused the large requests of a client in debt at once, as release 4 did. A loop of resubmissions then repeated about 1,450 calls a second and occupied most of the node's two cores. Such requests now wait, and a call that exceeds a budget is refused only after its retry delay. In three alternating runs, that storm cost 1.0 core instead of release 4's 1.9, and 25 to 30 of its calls a second were served instead of 2.

## Overload

Four validators of 2 cores and two client machines of 8, in one region, with 1 million accounts. Offered 48,000 tx/s they commit their peak of 44,500. Each column is one checked run of:

    --duration 70s --rate 3000 --bursts 1 --burst-duration 30s --burst-rate 420000 --sign-ahead 7000000 --light-client

| At 420,000 tx/s | Target | Default SDK | `--overload-retries -1`: every line reaches a node |
|---|---|---|---|
| Committed tx/s | 90% of the peak | 40,000 (90%) | **Missed:** 35,700 (80%) |
| Block interval, mean and longest | 1 s | 1.08 and 1.8 s | **Missed:** 1.21 and 1.7 s |
| Failed rounds | | 0 | 1 |
| Peak memory | Bounded | 1.3 GiB | 1.3 GiB |
| Lines without a receipt | `overloaded` | All 11.1 million | All 11.3 million |
| A client with 0.1% of the load, p50 and p99 | Not starved | 3.7 and 8.9 s | 4.2 and 8.1 s |
| From the burst's end to the usual p99 of 1.1 s | 10 s | 6 s | 4 s |

The client machines sent lines up to 5.6 s late, which the last two rows include. The reference fleet has not been offered ten times its capacity.

At 20,000 tx/s, other clients kept 1,024 status calls open and offered 100,000 resubmissions a second (`--storm-pollers 512 --resubmit-share 0.8333`). Nodes [throttle](../docs/api.md) both. Throughput did not change, and p99 rose from 1.15 to 1.36 s.
