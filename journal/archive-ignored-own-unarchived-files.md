# An archive ignored the unarchived files that it had restored

**Found by** a model that tested the fixes to storage.

**Symptom.** A new archive restored a backup whose `unarchived/` held the only copy of old blocks, and kept answering `pruned`.

**Cause.** Backfill and repair asked only peers.

**Fix.** If no peer supplies a block, a running node reads it from its own `unarchived/`, and verifies it like a peer's.

**What remains.** A backfill first rewrites the files whose index lacks the IDs of the missing blocks. If the newest file is among them, it waits for the next block, which seals that file. A real archive without peers did not backfill in 60 s, and then completed in 38 s beside peers that lacked the old blocks. No fix was tried: a seal without a block needs a block file without records, which the format does not allow.

**Test.** `TestArchiveBackfillsFromTheUnarchivedFilesOfItsBackup`. `TestBackfillNeedsNoNewBlock` is expected to fail.
