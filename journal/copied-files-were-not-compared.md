# Files copied into `unarchived/` were not compared

**Found by** a model that tested the fixes to synchronization.

**Symptom.** An operator copied files of both chains into `unarchived/` of a running node, as the runbook says. The node served the abandoned blocks until it restarted, and a new archive stopped with a conflict.

**Cause.** Each comparison began at the height at which the previous one had ended.

**Fix.** The comparison starts from height 0 if a file is new or its size has changed, unless the log has just pruned it.

**Cost.** Each comparison reads the size of every unarchived file. The node can serve a copied file for a minute.

**Test.** `TestAbandonedFilesThatAreCopiedToARunningNodeAreSeparated` fails without the fix.
