# `move begin` accepted an image from before the upgrade

**Found by** a model that tested the fixes to storage.

**Symptom.** A volume was rolled back, without a reboot, to an image of an earlier build, and then moved. The destination signed its heights again, and lost a payment.

**Cause.** Commands found the mark in memory only through `data/signer/runtime-directory`, which the image lacks.

**Fix.** Every command that opens the record searches four levels below `/run` and `/dev/shm` for marks of its key and network. systemd creates each `RuntimeDirectory` below `/run`, also for user units. The search also covers an image that names an earlier directory.

**What failed.** The first fix read only `/run/nerova`, and so missed every other unit. Refusing to move a record that names no directory was rejected, because every home that an earlier build ran last is such a record.

A model that tested the search found two regressions. A stalled FUSE mount below `/run` blocked every command, so the search now skips links and mounts outside memory (`TestMarkSearchEntersNoOtherMountOrLink`). The mark of a retired directory fenced an intact record, so one that is older than the node's own is ignored (`TestMarkOfARetiredRuntimeDirectoryFencesNoIntactRecord`). That requires a vote in the new directory, because another model lost a payment after one fenced start there (`TestFencedStartInANewRuntimeDirectoryHidesNoMark`).

**Cost.** A command lists those directories. A local user who can write to one of them can plant a mark, which fences the validator after its next command.

**What remains.** A `RUNTIME_DIRECTORY` that is deeper, or was set by hand to a path elsewhere, is not found. One start of the node detects that rollback.

**Test.** `TestRecordRolledBackToBeforeTheUpgradeCannotBeMoved`, `TestRolledBackRecordCannotBeMovedWithAnotherRuntimeDirectory` and `TestCommandDetectsAnImageThatNamesAnEarlierRuntimeDirectory`. `TestRolledBackRecordCannotBeMovedOutsideSystemd` is expected to fail. On four processes, with hard links standing in for the image, the earlier build printed a move code. This one refused at `move prepare`, which ran on the same machine.
