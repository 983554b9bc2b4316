# A stop waited until every due block file had moved

**Found by** a model that tested operations.

**Symptom.** With a backlog and a slow `history.archive_directory`, a node exited 58 s after SIGTERM.

**Cause.** One call pruned all due files, and nothing could cancel it.

**Fix.** The retainer prunes one file at a time, and checks its context in between.

**Cost.** None. A stop still waits for the file that is being moved.

**Test.** `TestStopWaitsForOnlyOnePrunedFile`.
