# A new archive got no block from a full node

**Found by** a model that tested operations.

**Symptom.** With `retained_blocks` and no archive, `unarchived/` filled a validator's volume. A new archive stayed at height 0 with "peers have pruned block 1", so the network stayed halted.

**Cause.** Catch-up [served no pruned block 1](empty-node-replayed-pruned-blocks.md), so that an empty node loads a snapshot. A full node offers none.

**What failed.** In 0e4ca2b3, a full node announced and served its blocks from height 1 if its unarchived files had no gap. The validator then voted 5 s after the archive's start. A model that tested this left archives stuck for ever, because one that holds a block may not load a snapshot: one of an earlier build stopped when its seed got space again, and any stopped at a damaged block. We undid the change, because adding space ends the original halt.

**Test.** `TestFullValidatorServesUnarchivedBlocksToANewArchive` is expected to fail.
