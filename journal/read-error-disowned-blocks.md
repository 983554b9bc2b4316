# A transient read error made a node disown its older blocks

**Found by** a model that tested the core.

**Symptom.** Reads of `data/blocks` failed for the first 13 s of a start. Afterwards the validator answered `pruned` for all earlier, intact block files, for good. If the newest file was younger than five minutes, the repair removed it from the log instead.

**Cause.** The newest file's header says from which height the log is complete. If it was unreadable at the start, the node inferred that height from the previous file, and assumed a snapshot if that was unreadable too. The repair then stored the guess, although the reads had returned. A failed read of the oldest file was likewise reported as missing blocks, after which a repair detaches the newest file.

**Fix.** The repair reads the header again after the records, and infers the bounds only when it writes them. Only evidence of a snapshot raises them; otherwise they come from the nearest readable header. The error for missing blocks includes a failed read, so the repair waits.

A restore also moved `*.damaged` files among the previous files, whose deletion it advises. They now stay in `data/blocks`.

**Cost.** If a snapshot's file loses its header and the file before it is damaged too, the node tries to fetch the blocks that it had skipped.

**Test.** `TestReadOutageOfAnyLengthKeepsTheOlderBlockFiles`, `TestLostHeaderBesideADamagedFooterKeepsTheOlderBlockFiles`, `TestUnreadableBlockFileIsNotTakenForAMissingOne`, and the damaged file of `TestInterruptedRestoreEndsWithAllOldOrAllNewFiles`.
