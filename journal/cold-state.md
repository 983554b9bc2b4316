# Serving state that is larger than memory

## Problem

The aim is 10,000 uniform transfers/s on two cores, with four times more state than memory. The store alone reached 10,900, leaving nothing for signatures. On cached state at 20,000 tx/s, checkpoints took 14% of the CPU, and all validators ran them at the same heights.

## Checkpoints beside the latency path

A thread with a low priority was rejected without a run: it can be descheduled while it holds a cache lock or while the collector waits for it, and an unprivileged process cannot raise its priority again when the checkpoint is late. The checkpoint instead pauses between writes while `GetMany` or `Stage` runs, and starts at a random 75-100% of its limit. The gain of these two changes was not measured apart from other changes.

## The cold path

`benchmarks/statestore`, 250 million balances in a cgroup of 3.06 GB, 10,000 uniform transfers a block, two cores of a shared machine, single runs. Compare only rows with a similar load average.

| Change, each on top of the previous | Page file | Load average | µs per transfer | Stage p50 / worst ms |
|---|---|---|---|---|
| Page cache: `POSIX_FADV_WILLNEED`, then `pread` | growing | 2 | 167 | 303 / 418 |
| `O_DIRECT` in batches of native AIO | growing | 2 | 118 | 230 / 814 |
| The same | reusing pages | 8 | 135 | 394 / 1,628 |
| Patch a branch instead of repacking it; tight loops in the checkpoint | reusing pages | 9 | 131 | 335 / 1,746 |
| Twice the leaf cache, with 16 ways | reusing pages | 31 | 137 | 380 / 1,056 |

- Direct I/O halved the system time. `state-store.md` had rejected it because restarts become cold, so states below 2 GiB keep the page cache. io_uring was not tried, because container runtimes refuse it by default.
- Patching was expected to take a third off `Stage`. It took 15% (37 to 31 µs in the profile), and the loops 5 µs off the checkpoint. The cost is the cache misses, which only moved. The total fell less because the shorter run spent more on loading branches.
- Read counts exceeded two per transfer plus the branches by about 500 a block. The likely cause: a checkpoint's leaves evicted prefetched ones, which `Stage` read one at a time. With the larger cache the excess is gone, for about 0.3 GB.

## Result

This entry ends before the redesign in [leaf-deltas.md](leaf-deltas.md), which met the aim. One validator on an idle machine held 10,000 tx/s with 1.44 cores. **Four validators on the reference machines did not:** they held 5,000, and committed 5,172 when offered 10,000. A run at 6,500 was void, because one machine finished its import late.

The disk was expected to be their limit, at 26,000-37,000 operations a second. It served 29,000 and was 45% busy. The limit is CPU, 193 µs per transfer at 5,000 tx/s:

| Work | µs per transfer |
|---|---|
| Lookups, of which 13 submit reads and 10 verify pages | 46 |
| Checkpoints, of which 18 submit writes | 36 |
| `Stage` | 35 |
| Garbage collection, marking | 23 |
| Signatures | 21 |
| Everything else | 32 |

Near that limit rounds time out, and each failed round wastes more than a block interval.

## Options considered next

| Option | Estimated gain | Cost |
|---|---|---|
| Branches and leaves outside the Go heap | Up to 23 µs of marking and 12 of allocation | Reference counts across views |
| Keep the path that the prefetch found, for `GetMany` and `Stage` | Up to 20 µs: each key is now located three times | An API that ties the three calls together |
| A region of the file for branches, which are rewritten far more often than leaves | 35% fewer write requests; now 1.1 pages each on a nearly full disk | A second allocator |
| Pending writes in the free third of a branch page | Half of the leaf writes | A new disk format |

## Test states

Deriving 817 million keys would take four CPU hours, and their entry file would not fit beside the store. Filler keys are generated in order with exponential gaps, which gives leaves the same size distribution as hashed keys. The 40 GB state was ready in 233 s. The checker's digest changed from SHA-256 to xxHash, because it covers every entry twice and detects only defects.
