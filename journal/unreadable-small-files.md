# An unreadable manifest or signer file ended every start

**Found by** a model that tested storage.

**Symptom.** One flipped bit on a checksumming file system made `state/manifest`, `signer/record` or `signer/body-0` return `EIO`. Every start exited until an operator deleted the file. The mark, `snapshot.json`, the divergence report and the evidence file had the same defect.

**Cause.** These readers classified wrong contents as damage, but returned a failed read as fatal.

**Fix.** Each treats `EIO` like wrong contents. A failed read proves no damage, so nothing that matters is overwritten for it. A state whose manifest is readable again is verified and kept. A validator without a readable record signs nothing, and reopens its data if the record returns before a fence replaces it; otherwise an outage of shared storage would leave a third of the power waiting for an override. An unreadable body keeps its file until its height has passed. The evidence file is renamed. A replaced mark and a reused body file are truncated, because a partial write must read the bad block.

**Cost.** A mark that stays unreadable costs a fence. The first version of this fix had [three defects](transient-read-errors.md).

**Test.** `TestUnreadableRecordDoesNotPreventTheStart`, `TestUnreadableBodyDoesNotPreventSigning`, `TestBodySurvivesATransientReadError`, `TestUnreadableManifestIsDamageThatAnImportRepairs` and `TestUnreadableReportsDoNotPreventTheStart`.
