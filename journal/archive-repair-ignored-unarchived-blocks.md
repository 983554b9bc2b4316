# An archive's state repair ignored its seed's unarchived blocks

**Found by** a model that tested operations.

**Symptom.** An archive stopped, and its seed pruned past it with `retained_blocks`. After `nerova repair`, the archive logged `lost every source of the snapshot` 187 times in 120 s and never followed.

**Cause.** An archive downloads every block up to its snapshot, but asked only the peers whose log held it. [Serving unarchived blocks](unarchived-blocks-not-served.md) had missed that path.

**Fix.** A node that may skip no block then asks the peers that have pruned it. That also covers a log that ends before its state. Peers that refused the query stay excluded, because they were not compared with the checkpoint.

**Cost.** A few refused requests at each attempt if nobody holds a block.

**Test.** `TestArchiveCompletesASnapshotFromUnarchivedBlocks`. In the original case, on real processes, the archive now follows after 3 s.
