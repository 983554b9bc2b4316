# Executing a block in batches

On a cached state, a transfer cost 16.5 µs between a block's arrival and its commit. Most of it was the trie: each key was located for the read, for the write and for the commit, each step missed the CPU cache, and each 65-byte hash ran alone.

## Method

    go run ./benchmarks/execution -directory DIRECTORY -transfers 10000

The benchmark executes, audits and commits blocks of transfers between 10 million balances with Zipf popularity. It verifies no signatures. Runs were pinned to two cores of a shared Xeon with AVX-512, and builds alternated. Every build ended on the same block hash.

## Steps

These are medians of six or seven runs. Each row includes those above it. Differences of 0.3 µs are within the noise.

| Change | CPU per transfer |
|---|---|
| Release 4 | 16.5 µs |
| `state.Batch` keeps the paths of its reads for the writes | 16.1 µs |
| A child search without branches | 16.0 µs |
| Prefetch instructions ahead of each level of the walk | 15.2 µs |
| Leaves and branches hashed level by level, 16 at a time | 12.1 µs |
| The leaf cache updated in parallel, after the commit returns | 12.4 µs |
| Keys and results hashed in batches; a conservation check without allocations | 10.9 µs |
| `hashset` instead of maps for keys that are already hashes | 10.6 µs |

Locating each key once gained little, because the second walk had found its nodes in the CPU cache. Most of the gain needs AVX-512: without it, the cost fell from 17.6 to 15.7 µs. One noisy run on an AMD EPYC gained 10% at most.

Before the last step, two or three runs of each block size gave:

| Transfers | CPU per transfer | Time to the state root |
|---|---|---|
| 3,000 | 21 to 14 µs | 28 to 18 ms |
| 10,000 | 16.5 to 11.0 µs | 67 to 50 ms |
| 80,000 | 11.4 to 7.4 µs | 385 to 236 ms |

The conservation check still runs on certified blocks. It now costs about 0.6 µs, and it is how a node that does not vote notices a quorum's mistake.

## What remains

Eight cores are only twice as fast as two. A block of 60,000 takes 106 ms on eight, of which about 50 ms are serial: assigning keys to slots (14 ms), the rules (12.5), the receipts tree (6.5), sorting (6), and merging and encoding the writes (9).

A changed branch is copied whole, 5.7 KB at a time. With uniform keys on a large state, these copies were a quarter of the heap.

## Mistakes

Running the checks of a block concurrently changed which error an invalid block gave, twice. `FuzzReleasesAgree` found a changed order of rejections. A review found the worse case: a repeated governance proposal reached the rules before the check for repeats, and their error stopped the validator. That check now runs first, and `TestRandomBlocksMatchPlainExecution` offers such blocks.
