# A repeated restore named the wrong previous files

**Found by** a model that tested operations.

**Symptom.** After a killed `restore`, the repeated command printed directories that held only a copy of the backup. No command printed those with the node's later blocks.

**Cause.** The second run completed the first one and discarded its list of directories. A node's start did the same, and so did a kill just before the output.

**Fix.** `restore` lists the directories that exist instead of those that it created, oldest first, each with the height at which its blocks end.

**Cost.** None.

**Test.** `TestRestoreLosesNoBlock/repeated`.
