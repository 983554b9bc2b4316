# An archive ignored the unarchived files that it had restored

**Found by** a model that tested the fixes to storage.

**Symptom.** A new archive restored a backup whose `unarchived/` held the only copy of old blocks, and kept answering `pruned`.

**Cause.** Backfill and repair asked only peers.

**Fix.** If no peer supplies a block, a running node reads it from its own `unarchived/`, and verifies it like a peer's.

**Test.** `TestArchiveBackfillsFromTheUnarchivedFilesOfItsBackup`.
