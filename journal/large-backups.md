# Backups, restores and scans of a large node

## Problem

Release 4 took a view of the state, locked pruning, copied every block and then the state. On an archive with a year of blocks that is 68 hours (calculated), in which the retained view doubles the page file. A restore needed a second copy of everything. A scan of 400 GB on a volume with 10 ms reads ran at 15 MB/s.

## Two requests

The command first asks for the block files alone, which the node sends without a view or a lock. It then asks again with the digests of what it has, and gets the changed files and the state. Pruning waits only for those few files, and the view lasts only as long as the state takes. Reordering one stream would have done that too, but release 4's command needs the state's root in the first value, and the list of known files is also all that an incremental backup needs.

## Incremental backups

| Option | Verdict |
|---|---|
| Update a backup in place with the snapshot importer | The only backup is unusable while it is updated. |
| A chain of differences | One lost link breaks all later ones, and restore and verify need a second format. |
| Send only the changed leaves | A day at 3,000 uniform tx/s writes 520 million balances into about 140 million leaves, so nearly all change. |
| Hard links into a new, complete backup (chosen) | No new format. Any backup can be deleted. It needs one file system, and damage is shared. |

The blocks are the state's increment, so `--reuse-state` links the old state and leaves the replay to a restore.

With 10 million accounts on 2 cores at 3,000 tx/s, a backup took 5.0 to 5.2 s, and 0.2 s with `--reuse-state`. The highest p99 of any second was 1.31 s during four backups in a row, and 1.41 s in the rest of that run, on a shared machine. Nothing was measured at 400 GB.

## Restores

A segment that equals the node's own, byte for byte, is linked. The state can be replaced from peers and blocks may not be, so only the state may be deleted, on request and after the backup has been verified where it is. That verifies twice.

## Scans

A scan loaded one branch's children at a time. It now loads all grandchildren of a branch at once. On a simulated volume with 10 ms reads and no CPU cost, that raised 18 MB/s to 330 MB/s, for a tree of one such branch. The first version put four branches into a load that takes 256 nodes. Four full ones have 288, and only a cache that is in use checks that, so no test of `Verify` noticed.

A snapshot that outlasts its root moves to a newer one, and lists the leaves that it has. Its sources used to read and hash all of them again, so each further pass took as long as the first. They now compare the hashes in the branches.
