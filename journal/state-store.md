# Pebble or a page file for the state

## Problem

The state is 400 GB, and staging a block is on the latency path twice: at the proposer and at each voter. The aims were 10,000 uniform transfers/s on cold state with 2 cores, 8 µs of CPU per transfer on 10 million accounts with skewed traffic, and a restart in 3 s.

## Options

1. **Leaves in Pebble**, inner nodes in memory. No write-ahead log or compression, one leaf per block, Bloom filters, 128 MiB memory tables, import by table ingestion. The last commit with it is `defa819dd7cc601a126b1d4945852eba1322c8f6`, where `benchmarks/statestore` also runs. Pebble's value separation was not tried, and it keeps verified leaves for one height only.
2. **A copy-on-write page file**, described in `docs/state-store.md`.

Both gave the same roots after the same 340 blocks. All runs used 2 cores of AMD EPYC virtual machines.

10 million accounts, Zipf, medians of three runs on an idle machine:

| Transfers × blocks | Store | Transfers/s | µs per transfer (range) | Block p50 / p99 ms | Stage p50 ms | KiB written per transfer | Disk MiB | Resident MiB |
|---|---|---|---|---|---|---|---|---|
| 3,000 × 300 | Pebble | 18,800 | 103 (94-109) | 145 / 378 | 33 | 7.4 | 1,167 | 1,214 |
| | Pages | 83,100 | 21.8 (21.4-22.5) | 30 / 94 | 20 | 3.1 | 1,978 | 1,284 |
| 40,000 × 40 | Pebble | 36,000 | 53 (52-59) | 1,039 / 1,611 | 166 | 4.6 | 2,739 | 2,441 |
| | Pages | 176,600 | 9.8 (9.7-10.0) | 202 / 314 | 135 | 2.9 | 1,978 | 1,554 |

80 million accounts (3.9 GB) in 1,280 MiB including page cache, 10,000 transfers a block, single runs of 20 to 46 blocks on a shared machine. Pebble had 64 MiB memory tables and `-cache 128` here.

| Traffic | Store | Transfers/s | µs per transfer | Block p99 ms | KiB read / written per transfer |
|---|---|---|---|---|---|
| Uniform | Pebble | killed for lack of memory, twice | | | |
| | Pebble, 10 blocks of 3,000 | 1,650 | 831 | 2,333 | 32 / 15 |
| | Pages, 120 blocks while the file grows | 13,700 | 124 | 1,211 | 7.4 / 10.0 |
| | Pages, reusing pages | 10,900 | 146 | 1,585 | 7.5 / 10.1 |
| Zipf | Pebble | 3,300 | 399 | 14,762 | 30 / 18 |
| | Pages | 20,400 | 78 | 735 | 3.6 / 5.6 |
| Account creation | Pebble | 1,680 | 846 | 6,660 | 38 / 20 |
| | Pages | 12,000 | 140 | 1,339 | 7.5 / 10.2 |

Pebble took 1.3-11 s to open and 7-8 GiB of disk; its Zipf run inherited pending compactions from the killed runs. The page store took 1-5 ms and 15.4 GiB, of which two thirds are free pages. It writes about 100 bytes per changed byte.

## Decision

The page file: about 5 to 6 times less CPU in every workload, for up to 2.3 times the disk at these sizes.

| Question | Chosen | Rejected, by calculation |
|---|---|---|
| Inner hashes at start | Branch pages, read on demand; they add a quarter to the writes at 3.9 GB, and about as much again as the leaves at 400 GB | One table loaded at start is 5 GB at 400 GB |
| Branch boundaries | Packed from the leaves upward | With six trie levels per page from the root, leaves at depth 6k+1 get a page for every two of them |
| Hashes cached per branch | The top four levels: 54 bytes per leaf in all | All levels: 72 bytes and more, above 2% of the state. None: 70 hashes per update |
| Finding free pages | The checkpoint compares its tree with the previous one | Lists of replaced nodes would make `Stage` race with the checkpoint that assigns their pages |
| Old views | Keep the bitmaps of two checkpoints | Freeing by epoch lets a snapshot's view grow the file by 9 MB/s without bound |
| Read queue depth | `POSIX_FADV_WILLNEED` for up to 256 pages per worker, then `pread` | A thread per read; `O_DIRECT`, which would make every restart cold |

## Tuning

The first version was expected to cost about 6 µs per transfer, from hash and system call costs. That guess ignored memory latency: a dependent load from a 1 GiB array measured 560 ns on these machines, and copying a cold leaf 1.0 µs. SHA-256 is only 10% of the profile, and no other function exceeds 9%.

The five variants below ran at the same time on the same three cores, 150 blocks of 3,000, once. That doubles their cost but gives all the same interference. Sequential runs had suggested 44 to 32 µs; that was the machine's load changing.

| Change, each on top of the previous | µs per transfer | Resident MiB |
|---|---|---|
| First version: sharded hash maps by page number | 47.3 | 1,599 |
| Leaf search with constant steps, so that loads overlap | 45.7 | 1,668 |
| Set-associative leaf cache in key order; replaced leaves evicted at commit | 44.5 | 1,185 |
| Fork depths in a compact array | 43.8 | 1,201 |
| 8 ways instead of 4, meant for large cold blocks | 44.3 | 1,195 |

Each CPU step is near the noise; the memory step is not. Two changes gained nothing and were dropped: following each pointer of a lookup in a loop of its own (34.1 against 35.1 µs), and huge pages for the heap (9% less user time, but twice the system time in a 15 s run).

## What remained

[cold-state.md](cold-state.md) and [leaf-deltas.md](leaf-deltas.md) continue from here.

- The 8 µs aim is missed: 9.8 µs at 40,000 transfers a block and 22 µs at 3,000. A small block touches most of the 2,000 or so branches, and copies and rehashes each for about two updates.
- `Stage` copies a whole leaf to change 16 bytes. Keeping a patch until the checkpoint was estimated to take a third off `Stage` and 8% off the total. It was not built.
- On cold state, submitting reads is 22% of the profile, and the other system calls 17%. Batched submission is the next thing to try.
- While the file grows to its target size, each new page of page cache is a first touch, which costs up to 20 µs on virtual machines. Dropping written pages from the page cache would avoid that one-time cost, but every restarted node would then read from disk.

## Evidence for trust

The tests compare roots, values and proofs with a naive trie, cut the power at every file operation with torn and reordered writes, corrupt the files and fill the disk. Their first run found a real defect: new pages were missing from the bitmap. It also showed that a cache keyed by page number alone could turn an allocator defect into a wrong balance, so a cache hit now compares the hash too.

Seven deliberate defects each failed a test: no page sync, no directory sync at open, reusing the durable checkpoint's pages, ignoring old views, keeping only one of a view's two checkpoints, no hash check, and merging leaves by one level only.

## Snapshots

A list of all chunk hashes would be 8 MB at 400 GB and a second message type. Instead, the sibling hashes that a chunk needs for its proof also name the subtrees that remain. The cost is up to one unnecessary chunk per trie level in a repair. A chunk is applied by the same code as a block's writes, so an import gets checkpoints and crash recovery without code of its own.
