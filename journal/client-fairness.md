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
