# Replay reads ahead

## Problem

Replay of 12 GB on two cores ran at 10.6 blocks/s, and left 0.6 cores idle. A range read its leaves, was executed, hashed and appended, and only then did the next one read. A network volume needs over a thousand reads in flight all the time.

Two further limits were hidden:

- **The server.** A voter that a bare quorum needs served 8 MiB/s, or 10 to 13 such blocks a second. The benchmark's lone server is such a voter. The limit now applies only while several peers download.
- **The execution budget** shortened a range, and the rest of its blocks then ran singly. They now form the next range.

## Options

| Option | Verdict |
|---|---|
| Ranges of millions of transactions, read in key order | Not built. The leaves do not fit memory, so each is read twice. With 4 million keys on 4.2 million leaves that is still 0.9 reads a key (calculated). |
| Keep all changed balances in memory, and hash at the end | Not built. It gains only because the benchmark has 10 million active accounts, and the head would have no state. |
| One fsync for a range | Not built. Recovery relies on only the last record being torn. An append takes 2 ms, beside the reads. |
| Read the next range's leaves into the cache (chosen) | It walks each path twice, which takes about 7% of the CPU time. |

The fetcher verifies certificates as blocks arrive, and reads the leaves of verified blocks. A range takes 42% of the leaf cache, about nine blocks, and the blocks after it as much. A savepoint continues during its syncs while the node catches up; that was not measured alone.

## Measurements

Blocks hold 3,000 uniform transfers. None of these runs went through the history checker, but each compared every range's state root with its certified header.

**12.3 GB, two cores, 2.45 GB of memory, a virtual disk.** An otherwise idle machine alternated between f58dbfb6 and 4cf42813 on consecutive parts of one chain, for 18 s each. Both have the server's fix.

| | Blocks/s | Cores | CPU ms a block |
|---|---|---|---|
| Without read-ahead | 14.5, 15.5, 15.5 | 1.5 to 1.6 | 104 to 106 |
| With it | 15.8, 17.8, 16.0 | 1.8 to 1.9 | 107 to 120 |

The later changes to the depth were not measured there.

**3 GB in memory, with injected latency**, on a busy machine. Each figure is one run.

| Volume | Change, each on top of the previous | Blocks/s |
|---|---|---|
| No latency; two cores | None | 27.1, 22.3 |
| | Read-ahead with 12 walks | 22.7, 20.8 |
| 8 ms, at most 120,000 reads/s; two cores | None | 7.6 |
| | Read-ahead with 12 walks | 15.0 |
| | 28 walks for the range's own reads | 16.9; about 22, the volume's limit, while the cores were free |
| FUSE, 3 ms plus an exponential 10 ms; eight cores | The above | 11.3, 10.9 |
| | 56 walks of 128 keys, which poll | 12.5, 12.4 |
| FUSE, 9 ms, and 40 to 240 ms for one stripe in 35 | The above | 7.9, 9.0 |
| | Up to 144 walks, paced at 2,400 pending requests | 12.0, 12.4 |

So read-ahead is a loss where a read never waits. Blocks of 100 ms with 300 payments with IDs, a fifth of them holds and their settlements, ran at 99 blocks/s on two cores, in one run without latency (`bench-rejoin -initial-version 6 -payment-ids -transactions 300 -block-interval-ms 100`).

## Where the time goes

A block needs 5,800 reads. The shares are those of the three runs on 12.3 GB with read-ahead.

| Work | Share of CPU time |
|---|---|
| Patching and hashing leaves and branches | 23 to 26% |
| Submitting reads, 3.5 µs each | 17 to 22% |
| Walking branches and the caches, twice | 10 to 12% |
| Savepoints | 9 to 10% |
| Verifying leaves | 8 to 9% |
| Garbage collection | 3 to 8% |
| Decoding and rules | 7% |
| Certificates and the block log | 2% |

Two cores are now the limit: 30 blocks/s allow 11 µs for each balance, and submitting, verifying and patching alone take 10. On a volume with a long tail, the leaf cache is the limit. It holds two ranges, and each waits for the slowest disk once in its read-ahead and once for the leaves that the previous commit has replaced.

## A savepoint that read one branch at a time

On 400 GB, one commit waited 97 s while accounts migrated, and the savepoint wrote 76 pages a second. If a branch changes its shape, the savepoint frees the old subtree and then writes the new one. Its first sync evicted the freed branches, which the remaining patches need as their bases. They now stay cached until the subtree is written. A test reproduces the serial reads, but no stack from the stall confirms that cause. A base that the cache evicts for lack of room is still read alone.

A later dump showed about 140 goroutines, and the savepoint, waiting for a cache's mutex. The prefetches of live batches have no limit, and the savepoint locks once for each node. That remains.

## Wrong guesses

- We sized the depth by the mean latency. A walk waits for its slowest read, so the tail decides.
- Goroutines in `io_getevents` seemed to hold the runtime's processors, so batches now poll while they outnumber the cores. On the real volume more processors changed nothing, and polling was not measured alone. It stays because it counts completions as they occur.
