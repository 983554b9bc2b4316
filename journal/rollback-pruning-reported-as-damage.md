# Pruning during a rollback was reported as damage

**Found by** a model that tested the [detection of a lost oldest block file](pruning-without-a-verified-copy.md), which introduced the bug. No release had it.

**Symptom.** An earlier release pruned the oldest block file and sealed none. After the next upgrade, `verify` and `backup` failed on the healthy log.

**Cause.** The `*.range` file counted while it named the newest block file, but pruning does not wait for a seal.

**Fix.** It counts only beside an empty file that has the name of a temporary block file. An earlier release deletes that when it opens the log.

**Cost.** One empty file.

**Test.** `TestPruningByAnEarlierReleaseIsNoDamage`.

**Original case.** After the rollback and the upgrade, `verify` and `backup` succeed, and block 5 is reported as pruned.
