# A file copy lowered the mark in memory

**Found by** a model that tested the fixes to storage.

**Symptom.** A home was restored by `cp -a` from a copy that followed an override. A plain `fence override` then passed, and a confirmed payment was lost.

**Cause.** The copied record had a new birth time, so it passed for a [later override](runtime-mark-and-overrides.md).

**Fix.** The comparison uses the birth time that the record stores of its own file. A record that release 3 wrote last stores none, and is judged as before.

**Test.** `TestFileCopyOfAnOverriddenRecordKeepsTheVolatileMark`. `TestFileCopyOfARecordThatRelease3OverrodeKeepsTheVolatileMark` is expected to fail.
