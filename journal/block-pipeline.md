# Taking work off the path from cutoff to receipt

## Problem

A transaction waits up to one interval for the cutoff; nothing can change that. Everything else in its latency is the time from cutoff to receipt, whose network floor on the reference fleet is about 240 ms. The first pipeline was serial:

    proposer verifies -> sends the last segment -> executes -> sends the proposal
    validator verifies -> executes -> prevotes -> precommits -> appends to the log -> sends receipts

Stage histograms showed 384 ms at 3,000 tx/s and 844 ms at 10,000, of which execution was paid twice.

## Steps

All on 150 validators of 2 cores in five regions with 10 million Zipf accounts, one run of 40 to 60 s each. Fleet time did not allow one run per change, so some rows hold several.

| Step | Commit | Load | Cutoff to commit, median | Throughput | p99 |
|---|---|---|---|---|---|
| Streamed segments, Pebble | 4b4fc9b | 3,000 | 491 ms | 3,000 | 1.80 s |
| Page store | 16fc467 | 3,000 | 384 ms | 3,000 | 1.67 s |
| | | 10,000 | 844 ms | backlog | 11.1 s |
| Outline, one segment job at a time, [heap touched ahead](memory-first-touch.md), laggards withdraw | | 3,000 | | 3,000 | 1.43 s |
| | | 10,000 | 413 ms | 10,000 | 1.60 s |
| | | 20,000 | 600 ms | 12,483 | infinite |
| The next proposer keeps its turn and pauses its checks while executing | 837e473 | 20,000 | 700 ms | 18,299 | 9.6 s |
| Stream before verifying, receipts at the certificate | 6f7fb84 | 20,000 | 634 ms | 19,675 | 3.3 s; 1.7 to 1.9 s in the last 20 s |

### The outline

A header commits to the state root, so the proposer must execute before it can sign. It now first sends the unsigned inputs (time, segments, exclusions), and validators execute them at the same time. Their result is only a candidate: the vote still requires the signed proposal with an equal hash, so a false outline costs one wasted execution and nothing else. By the stage times it saves one execution, about 110 ms at 10,000 tx/s and 220 ms at 20,000.

We rejected the shorter design in which the proposal has no roots and each validator votes for its own header. A defective release would then split the votes with no header to compare against, and disputes need one.

### A wrong guess: slow validators should give up their turn

The machines differ by a factor of two, and a slow proposer makes a late, small block. So a validator still executing 100 ms after the decision announced that it would not propose. At 20,000 tx/s block sizes then alternated between 35,000 and almost none (132, 39, 204, 0). The validator most likely to lag is the next proposer, because it is collecting its block. It withdrew just before its cutoff, and its replacement had nothing. The next proposer now always keeps its turn, a late replacement gets 230 ms to collect, and work for the next height pauses while the current block executes.

### Stream before verifying

The proposer used to verify forwarded transactions and then send them. What it had not verified at the cutoff waited a whole block, which is over 2 s. It now sends first and verifies its own segments like any validator, in large batches (14 µs instead of 19 to 29 µs per signature), and excludes invalid ones by bitmap. This removed a code path. The price is that a faulty validator can make everyone check up to 12,000 invalid signatures once per proposer and hour, after which that proposer ignores it.

### Receipts at the certificate

A receipt needs the results, the header and the certificate, but not this node's state root or log. Every signer of the certificate has fsynced the body and its lock, so the block survives a power loss on all validators whether or not this node has stored it. Releasing receipts at the certificate saves the log's fsync (10 ms at 3,000 tx/s, 40 ms at 20,000), and on the slowest machines up to 300 ms of hashing. Reads and admission on that node wait for the acknowledged height. We first forgot admission, and an audit found a wrong `unknown_sender` right after a credit.

## A regression that only `make bench` showed

Against the baseline on one machine, two of three runs had a p99 of 1.77 s instead of 1.12 s, with no failed round. One block was nearly empty. A validator that restarts on loopback completes its handshake in 10 ms, before it has seen any vote. It judged nobody live, fell back to the rule for genesis, and proposed if it ranked first; the others accept a better-ranked proposer, but had forwarded nothing to it. With 150 validators the chance is small, so the fleet runs missed it. The fallback now first prefers validators whose offer to propose has begun.

## Not built

- **Decompression hints** were [built later](signature-verification.md), on another library. Recovering points from their encodings is 15% of CPU. The proposer could send the x coordinates for 64 more bytes per transaction, but the curve library has no public way to build a point from coordinates.
- **AVX-512 signature verification.** Signatures are 37% of CPU, and eight-way field arithmetic might cut that to a third. No maintained Go library has it.
- **Executing segments before the cutoff.** It would hide about 200 ms at 20,000 tx/s, but rehashes hot leaves and upper levels once per segment, and CPU is the limit at that load.
