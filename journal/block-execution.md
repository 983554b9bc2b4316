# Executing a block

## Problem

Every validator executes a block before it prevotes. The aim is 1.5 µs per transfer: 60 ms for 40,000 transfers.

A transfer needs six SHA-256 calls (address, two keys, effects, result, tree node) and its share of the payload hash, about 12 compressions. In a profile, those compressions were 22% of the time and applying the transfers was 9%.

## Options

- **Parallel execution with conflict detection.** Not built. It could only shorten that 9%, and Zipf traffic conflicts constantly.
- **Parallel hashing around a serial core (chosen).** Decoding and key hashing run in parallel. One pass gives each distinct key a slot, and one batch reads the state. The serial loop then works on offsets into a byte arena, with no lookups or allocations for a transfer. Effects digests and result hashes run in parallel again.

## Measurements

`go test ./internal/rules -bench .` on an 8-core AMD EPYC with SHA extensions, shared with other jobs (load average 9 to 70). The state reader returns a constant, so storage is excluded.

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

The goroutine was then removed, because the rules may use concurrency only through `internal/parallel`. The payload hash now runs beside the receipts tree; each was 7.6% of the profile.

## Next steps

- Assigning slots through a Go map is 10% of the profile, and serial.
- Decoding and key hashing are 28%, and prefetching has already done the same work. Keeping its instructions would take that off the critical path.
