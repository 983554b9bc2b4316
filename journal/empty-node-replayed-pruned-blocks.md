# An empty node replayed pruned blocks instead of loading a snapshot

**Found by** one failure of `TestPruningFreesSpaceAndReturningValidatorLoadsSnapshot`.

**Symptom.** Depending on the order of messages, an empty node replayed a few old blocks first. An archive that holds a block may no longer load a snapshot.

**Cause.** A node can ask for block 1 before it knows its peer's range, and catch-up had begun to [serve unarchived blocks](unarchived-blocks-not-served.md).

**Fix.** Catch-up never serves a pruned block 1.

**Cost.** An empty node cannot replay from genesis at a peer that holds block 1 only in `unarchived/`, unless [that peer is full](new-archive-got-no-block-from-a-full-node.md).

**Test.** `TestServerServesEveryUnarchivedBlockButTheFirst`.
