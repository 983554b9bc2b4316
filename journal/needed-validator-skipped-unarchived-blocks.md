# A needed validator skipped blocks that its peers held in `unarchived/`

**Found by** a model that tested the core.

**Symptom.** A validator returned during a halt, after its peers had moved its next blocks to `unarchived/`. It loaded a snapshot and was fenced, so no block committed in 90 s with 75% of the power online.

**Cause.** Only an archive asked peers for the blocks below their logs.

**Fix.** Every node that holds a block does so while no peer claims the height. A refusal still leads to a snapshot after 5 s, and so does a replay that is too slow while blocks commit.

**Cost.** A few refused requests before a snapshot. A peer that still serves the [files of an abandoned chain](abandoned-unarchived-blocks.md) can now stop any lagging node with a conflict, and not only an archive.

**Test.** `TestNeededValidatorReplaysTheUnarchivedBlocksOfItsPeers` fails without the fix.
