# `move begin` accepted an image from before the upgrade

**Found by** a model that tested the fixes to storage.

**Symptom.** A volume was rolled back, without a reboot, to an image of an earlier build, and then moved. The destination signed its heights again, and lost a payment.

**Cause.** Commands found the mark in memory only through `data/signer/runtime-directory`, which the image lacks.

**Fix.** Without that file they read `/run/nerova`, the directory of the systemd unit.

**What remains.** Nothing on such an image names any other runtime directory. One start of the node detects that rollback.

**Test.** `TestRecordRolledBackToBeforeTheUpgradeCannotBeMoved`. `TestRolledBackRecordCannotBeMovedWithAnotherRuntimeDirectory` is expected to fail.
