# One pruned copy of the latest blocks did not resume the network

**Found by** a model that tested operations.

**Symptom.** After all validators had restored an old backup, one restored a later `--state-only` backup. The others stayed in `starting` for ever. So did three empty validators beside one that had pruned.

**Cause.** Only a node in `catching_up` considered a snapshot. That mode needs the claim of a third of the power or of most peers, and the restored validators confirmed each other's old height.

**Fix.** A starting validator whose signing record is missing, stale or ahead of its log considers a snapshot on the claim of any peer. The snapshot is verified against certificates as always. An intact validator still ignores such a claim, so a faulty peer cannot disturb a common restart.

**Cost.** A faulty peer can make such a validator try a snapshot while it waits for its handshake.

**Test.** `TestStateOnlyBackupOnOneValidatorResumesTheChain`.
