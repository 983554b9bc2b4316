# An unused override erased the mark in memory

**Found by** a model that tested the fixes of the fence.

**Symptom.** An operator overrode a missing record, did not start the node, and put back an old image. Its record counted as intact.

**Cause.** [An earlier fix](file-restore-erased-runtime-mark.md) made every override lower the mark in memory, here to height 0.

**Fix.** A plain override lowers that mark only if the node could not tell that the override followed it. Otherwise the node lowers it when it starts with that record. `--abandon-blocks-after` always lowers it.

**Cost.** A validator that runs release 3 after a plain override, and upgrades below its former height without a reboot, is fenced again.

**What remains.** Between that start and its first vote, the mark protects no other disk.

**Test.** `TestUnusedOverrideOfAMissingRecordKeepsTheVolatileMark` fails without the fix. The original script on four processes passes.
