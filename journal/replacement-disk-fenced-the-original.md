# The fence of a replacement disk made the original stale

**Found by** a model that tested the fixes of the fence.

**Symptom.** During a halt, the operator returned to the original disk, as the runbook says. It was fenced although the replacement had signed nothing.

**Cause.** The mark in memory took the replacement's fence for a vote.

**Fix.** A fence can lower that mark, but only a vote raises it.

**Cost.** Between a reboot and the first vote, that mark detects no image.

**Test.** `TestOriginalDiskIsFencedOnlyIfItsReplacementHasVoted` fails without the fix.
