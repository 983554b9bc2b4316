# A read error confirmed a fork's checkpoint

**Found by** a model that tested the node and read the code of checkpoints.

**Symptom.** A real node had a checkpoint that its log contradicted. After one byte of the header at that height was damaged, it served a block above the common height.

**Cause.** `forkCheckpoint` took every error from reading that header for a pruned block, and cached the confirmation until the process ended.

**Fix.** Only a matching hash or `ErrPruned`, which also covers a block that a snapshot skipped, confirms the checkpoint. After any other error the node answers `unavailable`, and the next request reads the header again. In the rerun, the node refused that block and still served the common height.

`catchup.Comparer` still only logs such an error. A node that cannot read the header at its start therefore withholds its answers, but the checkpoint does not halt it.

**Cost.** A node of the kept chain that starts with that header unreadable answers `unavailable` above the common height until the header is readable or pruned.

**Test.** `TestReadErrorDoesNotConfirmTheForkCheckpoint`.
