# The statement index

## Problem

A statement needs an account's transactions with receipts. Scanning blocks costs the whole chain for each query.

## Options

The sizes are computed, for 3,000 tx/s. Only the second was built.

| The index stores | Bytes per transfer | Per day | Cost of a page |
|---|---|---|---|
| Transaction and Merkle path | about 700 | 180 GB | One range read |
| Positions only | 88 before compression | 23 GB | Reading and hashing each block on the page |

Every block pays the write cost and few are queried, so the index stores positions. It is off by default because a validator gains nothing from it. [statement-coverage](statement-coverage.md) describes its files.

## Layouts

The worst case turned out to be the usual one: an ordinary account has one entry in each of many large blocks. Loading and hashing a block for each entry served about 600 entries a second, with one load at a time for the whole node.

| Option | Extra bytes per transaction | Work per entry |
|---|---|---|
| Store each transaction with its path (not built) | About 600 | One read |
| Store offsets, and hash the block's results (not built) | 4 | 147 KB read, 6,000 hashes |
| Store the offset, checksum and subtree root of every 32 transactions (chosen) | 1.25 | 8 KB read, about 160 hashes |

The layouts are further keys in the same tables, so they are merged and pruned with them, and release 4 still reads the tables. A missing layout or a failed check falls back to the whole block, which also lets the block log notice damage. The block cache is gone.

| Step | Node CPU for 100 entries in 100 blocks, with the load of 3,000 tx/s |
|---|---|
| Whole blocks | 131 to 173 ms |
| Layouts | 11 to 21 ms |
| One open of the block file instead of three, and index blocks of 8 instead of 64 KiB | 10 to 12 ms |

The ranges span runs on machines under different load. The last two changes were measured together; a profile gave opening files 13% of a page's time, and reading index blocks another 13%.

Some pages ended after 500 ms with about a third of their entries. I suspected a boundary in a file. Stack dumps showed reads waiting for a busy disk, on blocks that had left the page cache. Cold entries are read one after another, and reading them concurrently is the next step.

## On a follower

One client got 9,400 entries a second from a validator with two cores, below the target of 10,000. 308524f stores the root of every eight groups, so that a path no longer hashes the whole layout, and reuses the read buffer and the table cursor.

At 7795dbb, three runs on a follower with two cores of an AMD EPYC, under 3,000 tx/s, gave medians of 18,200, 17,500 and 13,400 entries a second. The slowest of their 30 reads of 10,000 entries took 945 ms. The machine and the node's role changed too, so the gain of that commit alone is unknown. Cold blocks and certificates of 150 validators remain unmeasured.

## Limit

Headers do not commit to a list per account, so entries are proven but completeness is not. [reconciliation](reconciliation.md) narrows that gap.
