# GOMEMLIMIT disabled load shedding

**Found by** a model that read the code.

**Symptom.** With `GOMEMLIMIT` or `GOGC` set, a node never refused payments for lack of memory.

**Cause.** The loop that tunes the collector also measured the heap, and either variable skipped it.

**Fix.** The measurement runs alone in that case. The variables still govern the collector, so a high value can exceed the limit with garbage.

**Cost.** None.

**Test.** `TestLoadSheddingFollowsTheHeapUnderGOMEMLIMIT`. No run under a real memory limit was made.
