# A return to an earlier runtime directory hid a mark

**Found by** a model that tested the core.

**Symptom.** Three validators voted with a new `RUNTIME_DIRECTORY`, put back a copy of their homes, and started with the earlier one. Their overrides passed although the other marks proved twelve more blocks, and a confirmed payment was lost.

**Cause.** A command ignores the mark of a retired directory. The fenced start renewed the origin of the earlier directory, so the later one looked retired.

**Fix.** A stale record does not renew the origin's birth time.

**What failed.** The first fix ignored no mark beside a stale or missing record. A model that tested it found that a retired directory then refused an override after blocks were abandoned (`TestMarkOfARetiredRuntimeDirectoryProvesNoAbandonedBlock`). The second let no stale record count as overridden, and another model found that `move finish` then failed after an override (`TestStaleRecordIsNotBehindAMarkThatPrecedesItsOverride`).

**Cost.** None.

**Test.** `TestFencedReturnToAnEarlierRuntimeDirectoryHidesNoMark` fails without the fix. The original script on four processes passes.
