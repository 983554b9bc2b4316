# Touch the heap before the burst does

## Problem

The first fleet run with the page store held 3,000 tx/s at a p99 of 1.7 to 2.0 s, and fell to 11 s in a burst of 10,000. Hashing a block took 302 ms at the median validator. The store's own benchmark predicted about 50 ms.

Our first guess was cache misses in the trie. The profile said otherwise: 12% of all CPU was `memclrNoHeapPointers` under the allocation of new leaves, and 9% was `pwrite`. Neither does much work. Both are the first code to write to a fresh page.

A ten-line C program on one of the machines confirmed it:

| Operation | 4 KiB pages | Huge pages |
|---|---|---|
| First write, per 4 KiB | 19.6 µs | 16.5 µs |
| Dependent random read in 512 MiB | 482 ns | 281 ns |

The machines are virtual, the host supplies memory on first use, and the guest returns free pages to the host after 2 s. Hashing a whole leaf takes 3 µs, so touching its page cost six times the useful work. A burst is exactly when the heap grows, and Go's scavenger returns the memory between bursts, so every burst paid again.

## Options

| Option | Verdict |
|---|---|
| A free list of leaf buffers | Helps only leaves, and needs reference counts across views. Not built. |
| A high `GOGC` | The heap still grows during the first burst, and the scavenger follows the heap goal down. Not built. |
| A fixed `GOMEMLIMIT` | Keeps memory, but collects continuously once a large state outgrows it. Not built. |
| A limit that follows the live heap, with a floor, and the floor populated at start (chosen) | See below. |

The floor is three times the state file, at most 1.5 GiB, so that many small test nodes still fit on one machine. It is populated in huge pages by a thread of the lowest priority, because a restarting validator must vote at the same time. The block log drops its page cache behind the last 32 MiB for the same reason.

## Result

At 10,000 tx/s on 150 validators, one run each, medians over validators:

| | Before | After |
|---|---|---|
| `memclr` share of CPU | 11.9% | 1.1% |
| Hashing per block | 302 ms | 77 ms |
| Rules per block | 88 ms | 36 ms |
| Process CPU | 0.85 core | 0.68 core |

The blocks of the first run were also larger, about 14,000 transactions against 10,000, because it had a backlog. The same commit raised `GOMAXPROCS` by two and added the outline (see [block-pipeline.md](block-pipeline.md)); neither changes the `memclr` row, but we did not measure their share of the other rows apart.

## Cost

A validator with 10 million accounts holds 1.5 GiB from its first seconds instead of growing to 1.3 GiB, and spends about 7 s of otherwise idle CPU at each start.

## After the caches left the heap

[leaf-deltas.md](leaf-deltas.md) moved the state caches to mapped memory, which the store populates itself, so the floor fell to 896 MiB. The live heap now rises and falls with each checkpoint. The limit followed it down, and `madvise` took 1% of the CPU to return memory that was needed again seconds later. The limit therefore falls by at most 1 MB/s. That change was not measured alone.
