# Deltas in branches, and caches outside the heap

## Problem

Four validators of two cores held 5,000 uniform transfers/s on cold state, against an aim of 10,000 and a goal of 15,000. A transfer cost 193 µs ([cold-state.md](cold-state.md)): it wrote 3.5 pages to change about 16 bytes, and the collector marked every cached branch. On cached state the store cost 18 µs per transfer, most of it in the client's latency.

## Options

| Option | Verdict |
|---|---|
| Off-heap nodes with reference counts | Not built. Views, dropped updates and a running checkpoint would all own nodes, and one wrong count gives a wrong balance. |
| Deltas in branches, flushed by the checkpoint | Not built. Blocks staged during the checkpoint still refer to the old page, so a branch that is always dirty never sees the flush. |
| **Deltas in branches, flushed by `Stage`** | The leaf is in memory anyway, and the checkpoint stays as it was. Every clean node can be rebuilt from its page and its parent, so the caches own nothing and a pin lasts one call. Only dirty nodes stay on the heap. |
| Deltas as keys and values | Not built: 49 to 65 bytes per change, against about 8 for byte differences. |
| SHA-256 in 16 AVX-512 lanes | A prototype hashed 2.8 to 3.5 times faster than `crypto/sha256`. Discarded then, because the project had no assembly; release 5 added it. |
| Check a leaf's checksum instead of its hash | Not built. It would save up to 7 µs per cold transfer, but a read would no longer be proven against the root. |

Go has no prefetch instruction. Lookups and `Stage` therefore share one breadth-first walk of 256 keys, in which short loops of independent loads overlap the cache misses.

## Cold state

`benchmarks/statestore`, 250 million balances, 10,000 uniform transfers a block, two cores, single runs. The letter names the machine; machines differ by up to 45%. Runs that reached the same height had the same root.

| Version | Heights | µs per transfer | Stage p50 ms | KiB written per transfer | Write requests per transfer |
|---|---|---|---|---|---|
| Before (B) | 1-150 | 142 | 325 | 13.4 | |
| Deltas, off-heap caches, one walk (C) | 1-150 | 75 | 210 | 2.5 | |
| Free before writing; five levels of hashes (C) | 191-290 | 62 | 133 | 4.3 | |
| With the later tuning, in steady state (E) | 1,121-1,220 | 109 | 236 | 5.7 | 1.27 |
| A region for branches (A) | 1,121-1,220 | 74 | 181 | 6.3 | 1.06 |

- The three changes of the second row depend on each other and were not measured apart. In the validators' profiles, checkpoints fell from 36 to 5 µs per transfer (deltas), marking from 23 to 1 (caches), and lookups with `Stage` from 81 to 53.
- **Short runs flatter this design.** In the first minutes almost no leaf is written and branches go to fresh pages: 0.01 write requests per transfer, against 1.06 later.
- The first checkpoint code cached the new branches and then read the old ones to find free pages. The new ones had evicted them, which cost 6 µs per transfer in single reads.
- The region was expected to remove two thirds of the write requests. It removed a sixth. The last two rows differ mostly by their machines: submitting the same reads took 18 and 12 µs, and the writes 10 and 6.

Four validators with 12.3 GB of state in 3.06 GB of memory, 130 s, one run each. Signatures, rules and admission also became cheaper between these runs.

| Version | Offered tx/s | p99 | Cores | What limited it |
|---|---|---|---|---|
| Before | 10,000 | overloaded | 1.2-1.4 | CPU |
| Third row above | 10,000 | 1.80 s | 1.00 | The first 5 s read every branch; later seconds had 1.35 s |
| Warm hashing buffer, less file growth | 15,000 | 6.75 s | 1.2-1.5 | The same start; after 55 s the slowest machine fell behind |
| Branches read at start | 15,000 | 3.92 s | 1.30 | The first seconds fell from over 4.7 s to 1.7 s; after 50 s as before |
| Region, leaves changed in place | 15,000 | 1.52 s | 1.21 | |
| The same store on other machines | 15,000 | 2.62 s | 1.14 | The slowest machine was 93% busy, the fastest 34% |

The first two failures at 15,000 began about when the allocation sweep first wrapped into scattered free pages, which the region prevents. A machine that is behind cannot prefetch ahead of execution, so it stayed behind. That cause is inferred from the timing; the machines were also less contended in the run that passed. **The goal is therefore met only on the faster machines.** On a slow one the store took 64 µs per transfer: 21 in `Stage`, 15 submitting reads, 11 verifying them, 11 locating nodes and 8 in checkpoints.

## Cached state

10 million balances, Zipf, 20,000 transfers a block. Each row compares with the previous version on the same machines, one run on each.

| Change | µs per transfer | Stage p50 ms |
|---|---|---|
| Deltas, off-heap caches, one walk | 13.9 → 13.2; 20.7 → 17.5 | 95 → 100; 132 → 127 |
| Five levels of cached hashes, rehashed by visited child | 13.2 → 13.3; 17.5 → 16.5 | 100 → 92; 127 → 116 |
| At most 72 children instead of 99; writes fell from 1.9 to 0.5 KiB | 13.3 → 12.4; 16.5 → 14.8 | 92 → 82; 116 → 107 |
| No prefetch once the state is cached | 12.4 → 11.4; 14.8 → 14.3 | within the noise |
| Free frames in an array, and preloaded removals (shared cores) | 10.3 → 10.6; `Commit` 4.1 → 2.5 ms | |
| Hash a new leaf in a warm buffer (shared cores) | 10.6 → 9.2 | |
| All of the above and less file growth, against the start | 15.0 → 9.1; 17.3 → 11.6; 16.6 → 10.2 | 98 → 74; 115 → 108; 107 → 84 |
| Change cached leaves in place after the commit | 9.2 → 9.5; 10.0 → 10.2; 10.4 → 11.8 | 75 → 67; 82 → 74; 86 → 81 |

- The redesign was expected to halve this cost by itself, and gained 5 to 15%. Branches of 80 to 99 children had no room for deltas, and copying a leaf to a frame misses the CPU cache as often as copying it to the heap.
- Changing leaves in place is a trade: slightly more CPU for 8% off `Stage`, 2.6 ms off `Commit` and 160 MB. We expected 20%. Commit `f3fe90c` is the last that copies.
- **The aim of half the cost is missed:** CPU fell by about 35% and `Stage` by about 30%. Of `Stage`, 41% is hashing and 12% waits for nodes from memory; no other function exceeds 4% apart from copies.
- On a validator, `Stage` takes almost as much wall time as CPU time. An execution trace showed both workers runnable nearly throughout, sharing the cores with admissions and signature checks. A large further gain needs execution before the block's cutoff.

## Costs

- A branch takes a frame of 5 KiB however full it is. All branches of a large state would be 2.7% to 5% of its entries, so the cache is capped near 2% and some lookups read a branch too.
- The page limit no longer ended a checkpoint interval early, and replay after a kill grew to 4 s at 3,000 tx/s. The write limit of a large state is therefore halved.
- The race detector does not see mapped memory, so caches of up to 2 MiB stay on the heap, where the concurrency tests use them.

## Evidence for trust

The earlier tests still pass, with two changes: the full-disk test changes eight bytes per balance, because a one-byte change no longer needs a page, and the bound on branch memory became one on the cache's limit. New tests cover deltas, pins, and power loss at every operation of the direct I/O path, for which the in-memory file system enforces alignment and reorders batches. Another kills a process that writes through the kernel's direct I/O.

Of eight deliberate defects, six failed a test. Caching branches by hash alone survived, and now has a test. The other removed a condition that no current caller reaches.

Two of four validators lost power together at 5,000 tx/s, with 4.4 GB of pages under direct I/O. They replayed 3 and 4 blocks and voted within 3.1 s of their restart. The checker found no violation in 500,210 transfers or in their whole states. That fault drops only unsynced page cache and keeps direct writes, so lost and torn direct writes are covered by the in-memory test alone.
