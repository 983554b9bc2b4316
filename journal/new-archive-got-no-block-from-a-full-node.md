# A new archive got no block from a full node

**Found by** a model that tested operations.

**Symptom.** With `retained_blocks` and no archive, `unarchived/` filled a validator's volume. A new archive stayed at height 0 with "peers have pruned block 1", so the network stayed halted.

**Cause.** Catch-up [served no pruned block 1](empty-node-replayed-pruned-blocks.md), so that an empty node loads a snapshot. A full node offers none.

**Fix.** A full node announces and serves its blocks from height 1 while parent hashes link its unarchived files to its log without a gap. Serving block 1 in every case would let an archive replay up to a gap that it may no longer skip.

**Cost.** A full node reads two headers of each unarchived file when the list changes. The archive still needs the genesis balances. If other archives prove the files first, it needs one of them as a peer, like any archive that falls behind.

**Test.** `TestFullValidatorServesUnarchivedBlocksToANewArchive` and `TestPrunedHistoryIsCompleteOnlyWithEveryAncestor`. In the original case, the validator now votes 5 s after the archive's start.
