# A stale record lowered the mark in memory

**Found by** a model that tested the fixes of the fence.

**Symptom.** A validator was overridden twice, and an image from between the overrides was restored twice, with a command before the first start. After the second restore its record counted as intact.

**Cause.** The command stored the stale record in a new file, so its earlier override looked later than the mark, and the node lowered that mark.

**Fix.** A stale record lowers no mark.

**Cost.** None.

**Test.** `TestStaleRecordOfAnEarlierOverrideKeepsTheVolatileMark` fails without the fix.
