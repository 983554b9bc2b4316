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

## At 12 GB

Four validators, each with 2 cores, 12.3 GB of entries and 2.45 GB of memory, settled 3,000 tx/s with a burst of 10,000 for one minute in four. Without any operation, the p99 was 1.05 s, and 1.12 to 1.15 s in a burst while one validator was stopped.

| Operation, at bca4513 | Time | p99 in its burst |
|---|---|---|
| Snapshot | 121 s | 1.20 s |
| `backup --state-only` to a network volume | 223 s | 1.17 s; 1.63 s in the worst second |
| `backup --base --reuse-state` | 9 s | |
| Repair of 200 overwritten pages | 45 s until it voted; 119 MB fetched | 1.31 s |
| `verify` | 20 s | |

**That run failed the checker,** with one violation that the schedule caused. A restore read the backup's volume at 28 MB/s, and still held the node's lock when the scenario started it. A second run, of snapshots only, passed. An earlier one was abandoned because the backup's volume was not mounted; its snapshot ran at 106 MB/s.

Two operations then ran without load or checker:

- `restore --delete-state` took 91 s on 8 cores, from a local disk to a volume in memory that had no room for two states.
- A snapshot that was 86% loaded lost its root, and moved to one that was 700 blocks newer. That was slower than a whole download, because each replaced leaf read its sibling to test for a merge. Without that read, changed leaves load at 67 instead of 20 MB/s.

The runs also showed that a resumed snapshot's remaining time was ten times too low, which is fixed. Two findings are open:

- When the receiver's link fell to 20 Mbit/s, it loaded 1.8 MB/s, with some lost sessions. At 4 Mbit/s it loaded almost nothing in a minute. The transport kept replacing its sessions, probably because the queued chunks made them look stalled. The simulated slow link has no sessions, and so missed this. A [request window](download-scheduler.md#the-request-window) fixed it.
- A resumed snapshot keeps its root even if only one source still retains it, and then loads at that source's 50 MB/s.
