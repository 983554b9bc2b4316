# A file copy lowered the mark in memory

**Found by** a model that tested the fixes to storage.

**Symptom.** A home was restored by `cp -a` from a copy that followed an override. A plain `fence override` then passed, and a confirmed payment was lost.

**Cause.** The copied record had a new birth time, so it passed for a [later override](runtime-mark-and-overrides.md).

**Fix.** The comparison uses the birth time that the record stores of its own file. A record that release 3 wrote last stores none, so it is never exempt from the mark.

**What failed.** The first fix used the actual birth time for such a record, so its copy still lowered the mark. The second fenced a validator that ran release 3 after an override by this build, as a model that tested it found. An override that abandons blocks now lowers the mark (`TestUpgradeFromRelease3AfterAbandonedBlocksIsNotFenced`).

**Cost.** A record that release 3 wrote last and that is behind the mark is fenced at an upgrade, even after an override, unless this build abandoned blocks. Release 3 does not lower `signing.mark` either.

**Test.** `TestFileCopyOfAnOverriddenRecordKeepsTheVolatileMark` and `TestFileCopyOfARecordThatRelease3OverrodeKeepsTheVolatileMark`. On four processes, with the first override by release 3, the earlier build accepted the second override and this one refused it.
