# Serial work

## Problem

A validator with eight cores stopped at about 120,000 tx/s with half of them idle. Stage timers had found 300 ms of serial bookkeeping in 100,000 transfers, so the first guess was the chain from one height to the next: two writes of each block, the overlay, and maps on the event loop.

**That guess was wrong about the limit.** At saturation a height waited 53% of its time for the cutoff, because the blocks were not full. A stream decoded and verified one request at a time, and an SDK client has one stream to a node. The chain decides the latency, and the throughput only once admission keeps up.

## Method

    benchmarks/saturation.sh bin/nerova 1 8 240000 --block-interval-ms 250
    go run ./benchmarks/execution -directory D -accounts 1000000 -transfers 100000 -segments 8 -blocks 10 -warm-up 200000

One million cached accounts, loopback, and one client. Old and new builds alternated three times on an otherwise idle virtual machine with 32 EPYC cores, whose host had other tenants. A figure with a range in parentheses is a median. The old build is ba0a74b5. The last step lasts only 7 to 10 s, and the load exceeds the capacity, so these are peaks of goodput and no rates held at a given latency. Nothing here measures a wide-area network or a cold state.

## Changes

| Commit | Change |
|---|---|
| 8d318631 | A stream verifies as many requests at a time as its client's lane has slots, which is half of the cores. They still enter the mempool in order. |
| cf5d3201 | `idmap` replaces the Go maps of the mempool, the proposer's selection and the waiters. |
| 31bf8680 | The log encodes a record on all cores, and indexes it during the write and the fsync. A lookup waits for 1,024 insertions, not for a block's. |
| cc8a6095 | The transactions of a block of 5,000 or more go to the body file during its execution. Only the checksum and the header remain before the prevote, for one more fsync. |
| 34ba500a | Eligibility, the gathering of keys and the receipts tree use all cores, and the write list overlaps the hashing of results. |

No stored byte changed, and nothing becomes visible or is signed earlier. The index holds a record's IDs before it is durable, but a search ignores heights above its view. A staged body file keeps its old checksum, so after a crash every release reads it as torn or obsolete.

## Results

One validator of eight cores, 250 ms blocks, Zipf, 240,000 tx/s offered, with the first four changes:

| | Before | After |
|---|---|---|
| Goodput, tx/s | 117,000 (114,000 to 122,000) | **221,000** (189,000 to 238,000) |
| p99 of accepted transfers, ms | 1,765 (1,457 to 1,838) | 735 (539 to 968) |
| Busy cores | 3.7 (3.6 to 4.1) | 6.4 (6.0 to 6.7) |
| CPU time for a transfer, µs | 31.6 (29.7 to 36.0) | 30.5 (27.1 to 31.6) |
| From execution to the prevote, ms | 6 (5 to 7) | 3 (1 to 4), for twice the block |
| Commit of 100,000 transfers in `benchmarks/execution`, ms | 46 (37 to 48) | 27 (26 to 30) |

That machine's processor did not report AVX-512 IFMA. The last row is the gain of the log's change alone, and the row before it mostly that of the staged body.

### A second series was inconclusive

It ran on a machine without AVX-512, whose cores waited 23 to 656 s in all for the host in each run of about 80 s, against 0 to 25 s above. The first two rows and the execution benchmark also ran beside each other, with 8 cores for each load generator instead of 24. All runs are listed, in thousands of tx/s:

| Waiting for the host, s | Old: 656 | 256 | 23 | New: 180 | 389 | 39 |
|---|---|---|---|---|---|---|
| One validator as above; *old* has only the change of admission | 26 | 167 | 146 | 49 | 133 | 136 |
| Four of 2 cores, uniform, 1 s blocks, 60,000 offered | 20 | 59 | 57 | 18 | 56 | 56 |
| Four of 8 cores, Zipf, 500 ms blocks, 200,000 offered | timed out | 74 | 168 | 143 | 78 | 177 |

- Admission alone reached 146,000 and 167,000 tx/s, above every run of the old build in the first series. **The other changes showed no further goodput**, and the new build was lower in two of three pairs. Under 5 cores were busy in those runs, so the load generator may have been the limit.
- **Four validators showed no gain beyond the noise**, and the CPU time of a transfer did not fall: 26 to 29 µs on two cores, and 22 µs on eight in the quietest pair. There, the commit followed the cutoff after 329 ms instead of 441. Half of the cores were still idle, with the load generator on the same ones, and we have no profile of it. Measure that next.
- The gain of 34ba500a is not established. Executing 100,000 transfers on eight cores took 110 ms (108 to 146) against 102 (94 to 155) here, and 88 (85 to 99) against 110 (94 to 123) on another busy machine.

## Roofline

CPU time of a plain Zipf transfer in µs, on a shared EPYC whose speed varied by half. *Without* means `GODEBUG=cpu.avx512f=off`, which leaves AVX2 and SHA-NI. The measured parts are medians of three runs on one core: `BenchmarkFindInvalid` for 4,000 signatures, and `benchmarks/execution` with blocks of 20,000.

| Part | With AVX-512 | Without |
|---|---|---|
| Signature with hints; without | 1.4; 1.9 | 3.5; 6.4 |
| Decoding, rules, conservation, trie and log; for uniform accounts | 5.7; 7.8 | 6.3; 7.7 |
| Segments, sockets and the saved body (estimate) | 1.5 | 1.5 |
| **Every validator** | **8.6** | **11.3** |
| Hints, at the admitting node | 0.7 | 1.6 |
| Its state read, API and receipt (estimate) | 3 | 3 |
| **A validator that admits everything** | **12.3** | **15.9** |
| Ceiling of 2 cores in tx/s, admitting nothing; everything | 230,000; 160,000 | 180,000; 125,000 |
| The same for 8 cores | 930,000; 650,000 | 710,000; 500,000 |

This is the roofline of today's kernels with warm caches, not that of the hardware. It omits the votes of a large network. A block holds at most 131,072 transactions, which bounds the rate for each interval.

Profiles of running validators, one each, show the distance:

| µs | Only validator, with AVX-512, 143,000 tx/s, before | One of two, without, 10,000 tx/s, after |
|---|---|---|
| Signatures and hints | 2.8 | 8.1 |
| Trie | 4.4 | 4.0 |
| Rules and conservation | 2.3 | 2.8 |
| API, waiters and receipts | 5.4 | 2.6 |
| State read of admission | 2.1 | 1.8 |
| Segments and sockets | 0.4 | 1.6 |
| Event loop | 1.6 | 0.6 |
| Log and body | 0.6 | 0.6 |
| Collector and other | 1.3 | 1.7 |
| **Total** | **20.9** | **23.7** |

The second validator admitted a part of the load. Its signatures cost more than the benchmark's, probably because admission's batches are small at that rate.

## What stands in the way

**For one validator, CPU time, in a flat profile.** After the changes, no function has over 6% of a saturated validator's samples: copying 5.7%, `idmap` 5.3%, system calls 4.6%, vector SHA-256 3.7%. Allocation has 10% with its callees. These remain, as shares of that profile:

- The state read of admission, 8%. It repeats the walk that execution makes later.
- Three decodings of each transaction, by `Check`, `Admit` and `Prepare`, 7%. One preparation could serve all, but would stay in memory while the transaction is pending, and admission reads other keys than execution.
- The mempool, the selection and the waiters. Go maps had 14%, and the first `idmap` still had 10%. It prefetched only slots, on the wrong assumption that entries lie in the order of their use. Prefetching both halved its time in `BenchmarkPendingIDs`: 214 ns for an insertion and a removal (212 to 230), against 426 (414 to 433) and a Go map's 599 (448 to 702). The profile precedes that. Lanes remove the first two maps.
- One lookup in the log for each submission, 2%, and a Merkle path for each receipt, 2%.

**Execution uses about three of eight cores.** For 100,000 transfers the conservation check prepares for 42 ms on one core and then compares for 14. Beside it run 11 ms of slot assignment, 8 of sorting keys and 16 of transfers, and the payload hash takes 19. Most of that precedes the cutoff. A table that all cores fill with atomic operations would shorten the slot assignment, but was not built: it adds CPU time, which is now the limit.

**Under overload, 8 of 57 blocks were empty** in one run on a busy machine, often two in a row, while the client was refused. The likely cause is that the forwarder turns to the next height once a cutoff has passed. [Lanes](lanes.md) have no such target.

## Designs that were not built

- **One write of each block.** A log record starts with its certificate, whose size is unknown before the commit, so the transactions cannot be written at their final offset. From version 6 on, a record could put them first, or refer to the lanes' files. The body file would then be the log's tail, and a commit would write only results and the certificate, a fifth of the bytes. Both writes together cost 0.6 µs, so this gains latency and disk bandwidth, but little CPU time.
- **The commit beside the next height.** Early execution on the pending head and the receipts already overlap it. To begin the height too, four things must wait for the append: the next body, which overwrites this one; the next signature, which releases the lock; a savepoint of the state; and every reader of the log, including the replay check. The gain is the 35 to 50 ms that a saturated commit takes. It belongs with [overlapping heights](overlap-model.md), which needs the same tree of uncommitted states.
- **Signature batches across connections.** Small requests still pay for small batches. One bulk client does not need it.
