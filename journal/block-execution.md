# Executing a block

## Problem

Every validator executes a block before it prevotes. The aim is 1.5 µs per transfer: 60 ms for 40,000 transfers.

A transfer needs six SHA-256 calls (address, two keys, effects, result, tree node) and its share of the payload hash, about 12 compressions. In a profile, those compressions were 22% of the time and applying the transfers was 9%.

## Options

- **Parallel execution with conflict detection.** Not built. It could only shorten that 9%, and Zipf traffic conflicts constantly.
- **Parallel hashing around a serial core (chosen).** Decoding and key hashing run in parallel. One pass gives each distinct key a slot, and one batch reads the state. The serial loop then works on offsets into a byte arena, with no lookups or allocations for a transfer. Effects digests and result hashes run in parallel again.

## Measurements

`go test ./internal/ledger/rules -bench .` on an 8-core AMD EPYC with SHA extensions, shared with other jobs (load average 9 to 70). The state reader returns a constant, so storage is excluded.

| Block, first version, load average 9 | Time |
|---|---|
| 40,000 Zipf transfers | 2.1 µs each on one thread, 1.9 µs on two |
| 1,000 signals | 3.3 ms |
| Empty, 1,000 validators | 4.8 µs |

Each row below adds one change to the row above. Times are the best and the median of 12 runs on one core.

| Change | ns per transfer | Allocations per transfer |
|---|---|---|
| First version | 2,075 / 2,937 | 2 |
| Decode integers without a temporary buffer | 2,025 / 2,798 | 2 |
| Reuse one `codec.Reader` per range | 2,017 / 2,748 | 1 |
| Hash the payload on its own goroutine | 1,861 / 2,594 | 1 |

The last change cannot help on one core, so the noise is at least as large as every gain in the table. CPU time was no steadier: 2.0 to 3.2 µs. **The aim of 1.5 µs is not shown to be met**, and the speedup on two idle cores is not measured.

The goroutine was then removed, because the rules may use concurrency only through `internal/platform/parallel`. The payload hash now runs beside the receipts tree; each was 7.6% of the profile.

## Two cores

`go test ./internal/storage/chain -bench Block` decodes and prefetches 30,000 Zipf transfers, evicts the processor's caches and executes them. The machine is a dedicated one of the reference type. The state holds only the block's accounts, so its lookups are cheaper than a validator's. Times are medians of 21 blocks, in three alternating runs, and each row adds to the one above.

| Change | Replay check and rules, ms | Allocations per transfer |
|---|---|---|
| Before | 53.9, 52.2, 43.1 | 4.1 |
| Run the replay check beside the rules, and the header extension beside the payload hash | 45.1, 48.9, 37.3 | 4.1 |
| `internal/platform/hashset` instead of Go maps, for slots and duplicates | 33.9, 33.7, 32.9 | 4.1 |
| One allocation for a decoded list | 32.3, 33.5, 39.7 | 3.1 |
| Reuse the instructions and keys of the prefetch | 27.4, 26.1, 28.5 | 1.1 |

That is 0.9 µs per transfer. The single allocation shortens decoding, not execution, by about 1 ms in 11.

The prefetch attaches its result to the transaction, with the rules and the genesis under which it is valid. Passing prepared segments as an argument would keep `protocol.Transaction` free of that slot, but every path that selects or excludes transactions would have to carry them. The attachment adds up to 2 ms to the prefetch, and keeps about 200 bytes per transfer for as long as the transaction is in memory.

About half of what remains is SHA-256 of effects, results, tree nodes and the payload, on both cores.

## Profile-guided optimization

Rejected. Built with a profile of the benchmarks themselves, the rules took 36 to 48 ms instead of 25 to 34, and the prefetch 27 to 41 ms instead of 16 to 20, in four alternating runs: that build allocates 25 times per transfer instead of once. Signatures went from 6.2 to 5.9 µs, which recovers a third of that loss. A whole node was not measured.
