# A restart fenced a validator that had abandoned blocks without a record

**Found by** a model that tested the fixes to storage.

**Symptom.** A validator lost `data/`, restored a backup, abandoned the later blocks and voted without `$RUNTIME_DIRECTORY` or under release 4. Its next start was fenced.

**Cause.** Without a record, the override stored 0 as its cleared fence. After the first vote nothing showed that it was newer than the mark in memory.

**Fix.** The cleared fence is at least the height of that mark, as it is when the record survives.

**Test.** `TestRestartAfterAbandoningBlocksWithoutARecordIsNotFenced`.
