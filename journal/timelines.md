# Timelines, and where the time of release 5's rules goes

## Problem

Stage histograms gave each validator's mean over a period. They could not say what happened at one height, who was late, or when half and the last of the validators finished the *same* height. Comparing machines took a script for each experiment.

## The table

Release 6's binary (7b814ab4) held at protocol version 5, so with release 5's rules and data plane, asynchronous signing, and no send queue yet. 25 validators and 5 clients ran as a fleet of five regions on one 32-core AMD EPYC machine: one network namespace for each host, real TCP with an MTU of 1,500, round trips of 2 to 200 ms, and no loss or link limit. Every runner had the flags

    --scenario s.json --rate 3000 --duration 55s --bursts 1 --burst-duration 15s --burst-rate 10000

where the scenario has `"initial_release": 5, "activation_delay": 100000, "binaries": {"5": "nerova"}`. Three runs with new seeds had a p99 of 1,436, 1,390 and 1,377 ms, without a violation, a refusal or a failed round. This is the slowest, during which the host withheld 0.4 cores.

| | Limit | 3,000 tx/s, 20 s | 10,000 tx/s, 15 s | 3,000 tx/s, 20 s |
|---|---|---|---|---|
| **Requests, p50; p99, in ms** | **739; 1,277** | **841; 1,376** | **925; 1,459** | **806; 1,328** |
| Goodput; worst over 10 s | | 2,941; 2,880 | 9,800; 9,690 | 3,150; 2,975 |
| *From the cutoff, in ms: half, 90%, last* | | | | |
| Proposal | 46, 101, 101 | 64, 114, 117 | 96, 139, 139 | 55, 109, 110 |
| Payload | 46, 101, 101 | 122, 155, 159 | 174, 220, 224 | 89, 119, 123 |
| Executed | 46, 101, 101 | 127, 160, 164 | 182, 225, 238 | 92, 125, 129 |
| Prevote certificate | 119, 147, 147 | 192, 238, 238 | 254, 296, 297 | 167, 193, 194 |
| Commit certificate | 185, 232, 233 | 272, 289, 289 | 332, 359, 360 | 242, 263, 265 |
| **Committed** | **187, 234, 235** | **277, 294, 295** | **354, 385, 387** | **250, 272, 273** |
| *A height's path at the first 90%* | | | | |
| Computing | | 0.5% | 0.9% | 0.4% |
| Transfer of the block | | 5.3% | 7.6% | 3.2% |
| Disk | | 0.7% | 2.6% | 1.0% |
| Waiting for the cutoff | | 72.4% | 64.0% | 75.0% |
| Waiting for the proposal | | 6.9% | 10.6% | 5.8% |
| Waiting for prevotes; precommits | | 7.2%; 7.0% | 7.4%; 6.8% | 7.3%; 7.2% |
| All execution and checks, also off the path | | 4.2% | 13.3% | 4.2% |
| *The median validator* | | | | |
| Cores; of those in the kernel | | 0.17; 0.05 | 0.33; 0.10 | 0.17; 0.05 |
| Threads waiting for a core | | 0.13 | 0.26 | 0.14 |
| Mbit/s to peers | | 6.8 | 20.8 | 7.3 |
| Bytes for each transfer, of the mean validator: to peers; on the wire | | 290; 387 | 267; 357 | 290; 382 |
| *Why the last were last* | | Proposal 60%, precommits 18%, transfer 18% | Transfer 53%, proposal 20%, prevotes 17% | Proposal 62%, transfer 33% |

The limit counts three one-way delays from the measured round trips (median 92 ms) and three fsyncs of 0.34 ms; [devnet.md](../docs/devnet.md#where-the-time-goes) has the method. Its p99 agrees with an earlier estimate of 1,270 ms, made separately from the nominal round trips. In the other two runs, half of the validators had committed a block of the burst after 318 and 324 ms.

What it says:

- The machines mostly wait. The p99 is within 1.15 times the limit of 1 s blocks, so only a shorter interval can lower it much.
- Nearly all of the excess over the limit arises before the payload is complete: 128 of 167 ms in the burst. The two rounds of votes take 150 ms after execution, against a limit of 139. Shorter heights must therefore move the transactions before the proposal.
- There is no long tail: the last validator follows the 90th percentile by 1 or 2 ms. The three most frequent stragglers were in Asia in this run, and used about as much CPU time as the others. They were last by distance, not by speed.

It does not cover 150 validators, narrow links or overload.

## With the send queue and the shorter serial path

The same command at `1a2ca47b`, on an otherwise idle AMD EPYC with AVX-512 IFMA, so without signature hints. Three runs had a p99 of 1,391, 1,383 and 1,483 ms, without a violation, a refusal or a failed round. They did not alternate with those above, and the machine differs. This is the slowest.

| | Limit | 3,000 tx/s, 20 s | 10,000 tx/s, 15 s | 3,000 tx/s, 20 s |
|---|---|---|---|---|
| **Requests, p50; p99, in ms** | **740; 1,277** | **818; 1,393** | **972; 1,500** | **809; 1,323** |
| *From the cutoff, in ms: half, 90%, last* | | | | |
| Proposal | 46, 100, 101 | 59, 90, 90 | 132, 156, 160 | 60, 108, 108 |
| Payload | 46, 100, 101 | 96, 133, 139 | 200, 248, 263 | 89, 118, 120 |
| Prevote certificate | 119, 147, 147 | 176, 197, 198 | 294, 315, 324 | 169, 197, 198 |
| **Committed** | **187, 234, 234** | **255, 278, 279** | **404, 449, 458** | **254, 271, 273** |
| *A height's path at the first 90%* | | | | |
| Computing; transfer of the block; disk | | 0.4%; 3.7%; 0.9% | 1.0%; 8.3%; 4.4% | 0.3%; 3.0%; 1.4% |
| Waiting for the cutoff; the proposal; votes | | 75.1%; 5.9%; 14.0% | 59.7%; 12.1%; 14.5% | 74.6%; 6.2%; 14.5% |
| Cores of the median validator | | 0.18 | 0.31 | 0.18 |
| *Why the last were last* | | Proposal 40%, transfer 38% | Transfer 43%, proposal 27% | Proposal 45%, transfer 30% |

On fast links these changes gain nothing at this load, and the last validators are still those in Asia. The machines wait for the cutoff and for messages, so the next gains need lanes and shorter heights.

## Recording

| Option | Result |
|---|---|
| Attach the existing `Observe` durations to the current height | Rejected on reading the code. They carry no height, round or validator, and a task that ends late would count for the wrong height. They still supply the totals of work. |
| New effects from each component | Rejected: it touches every component, all of which release 6 redesigns. |
| **Copy the replica's state to a recorder** | Chosen. Four calls, which the simulator skips. A stage is stamped at the next pass of the event loop, and a proposal at its arrival. |
| Keep every vote's arrival | 16 KB for a height of 1,000 validators, or 590 MB an hour at ten blocks a second. |
| **Keep arrivals for 2 s, then only the late votes** | Chosen, under a budget of bytes instead of a count of heights. The heap grew by 6.6 MB for 20,482 heights of 4 validators, and by 7.5 MB for 2,129 heights at which 357 of 1,024 were missing. |
| Write timelines to disk | Not built. It would survive a restart, but adds a format and writes to each height. |

Calling every vote that misses the certificate late would name a third of the validators in each round, hence the margin of 100 ms.

`BenchmarkHeight` takes 2.4 µs for 4 validators, 53 µs for 150 and 373 µs for 1,024, with the clock readings. A height of 150 validators costs over 100 ms of CPU time. In the runs above, alternated with the parent commit, which records nothing, all validators together used 5.35, 5.07 and 4.79 cores against 5.67, 5.29 and 4.97. The difference is the host's drift, not a gain; the cost is below what such runs resolve.

## Merging

A histogram for each validator would be smaller, but gives the slowest validator's *mean*, not the last validator of each height. Each machine therefore sends 11 times for each of at most about 1,000 heights, chosen by a hash of the height. The runner reads them every second, because a killed node takes its timelines with it. Its first version stopped reading at the end of the trace, so one run above covered its last height with only 5 validators.

`missed_votes` cannot come from one chain's certificates, which hold only a quorum. It unites those with each validator's own stored certificates and its timeline. For releases 4 and 5, a wiped disk or a downloaded certificate can hide a precommit.

## Payment IDs in the checker

`PayOnce` builds its own transactions, with random nonces, and before version 6 adds a cancel. Deriving the keys in the checker would repeat the SDK's mistakes, and would need a change for each format. The runner instead passes a signer that records the digests, and the checker relates calls by the trace's IDs. The same check ran unchanged across the activation of version 6. All calls with one ID go to one machine, so that the summaries need not list them; they still use different nodes' clients.

With one validator of version 6 and the runner on the same three cores, one run under the checker held 25,000 calls a second for 10 s, with a p99 of 1.32 s. In a profile at 20,000, a call cost the runner 59 µs, of which the signature was 15.

Still open: the runner sets no `CreatedAt`, so its records are permanent and count against a client's limit on state growth; and no trace line cancels an ID.

## A partial chain

Under a collapse on narrow links, the checker had reported lost blocks. With the client machines' download cut at height 12, it accused 2,281 transactions, and each was at its acknowledged position in all four block logs. The machine had compared its receipts with the blocks that it happened to have. The same gap worked the other way: transactions that committed after a client stopped reading were only counted, and the run passed. A client machine now only reports what it saw above its last block, and the merge decides with the validators' chains. The same cut gives `incomplete_check` beside the download's error, and no accusation.
