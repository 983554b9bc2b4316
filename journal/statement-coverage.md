# Which heights the statement index covers

## Problem

The [first index](statement-index.md) was one Pebble database with one number, the last indexed height. It took its first height from the block log at query time. On release 3, with four blocks of 300 transfers to one account:

| Steps | Result |
|---|---|
| Index from height 3, as after a snapshot, then restore the whole log | 600 of 1,200 entries from height 1, without an error |
| Prune two blocks and ask for the default range | 600 of 1,200 entries, without an error |
| Poll an idle account | The cursor stays, until pruning overtakes it |
| Flip one bit in a table | An internal error, until the operator deletes the whole index |

A page also ended at the indexed height, which is behind after a crash and directly after a receipt. Keys began with the address, so pruned heights could not be deleted.

## Options

Only the last was built. The others were rejected by reasoning and by reading Pebble's source.

| Option | Pruning | Damage | Other |
|---|---|---|---|
| Add a first height to the progress record | Scans every key | Rebuilds everything | Cannot describe an inner gap |
| Prefix keys with a range of heights, and excise ranges | One excision | One range for a bad checksum; everything for a missing file or a damaged manifest | A failed manifest write calls `Fatalf`, which ends the validator |
| One database per range | Deletes a directory | One range | Thousands of open databases, or a cache of them |
| One immutable table file per range | Deletes a file | One range | Needs its own merge, about 90 lines |

With immutable tables, the files are the record of coverage, so the two cannot disagree. A crash, a restore, a backfill, an unreadable block, a full disk and a damaged file all leave the same thing, a gap, and one loop fills gaps. Each table holds its own name and the hash of its last block, so one from another network or an abandoned fork is rejected. The files use Pebble's `sstable` package; a test flips every bit of one.

The database of earlier releases is deleted. It cannot show where its gaps are without a read of every block, which costs as much as a rebuild.

## Cost

`go test ./internal/storage/statement -run '^$' -bench Tables`, one run on 8 shared cores at a load average of 15:

| Operation | Result |
|---|---|
| Size with distinct accounts | 39.6 bytes per key, two keys per transfer |
| Sort and write 524,288 keys, which is 87 s at 3,000 tx/s | 512 ms |
| Read 16 such tables in merged order | 3.6 s |
| Open a cached table and look up an account | 47 µs |

A query opens every table of its range. Without merging, a year at 3,000 tx/s is 360,000 tables, or 17 s for an idle account even from the page cache. Merging up to 4 GiB leaves a few thousand. These two figures are computed, and cold reads were not measured. The price of large tables is that one is deleted only when its last height is pruned.

## The default range

Height 0 used to select the earliest height of whichever node answered. Choosing the node with the most history would still return a shortened statement with exit code 0 when the archive is down. It now means height 1 in the node, so clients of earlier releases fail over or get a refusal as well.

The SDK advances a cursor no further than a height that it has verified. Otherwise one false response could make a poller skip future blocks.

## Failed transactions

Anyone can send a failing transfer of any amount to an account. The CLI's table therefore omits the amount, and JSON moves it to another field. The Go SDK keeps `Payment.Legs` and adds `MovedLegs`: emptying the slice would let such a transfer crash a program that reads `Legs[0]`.
