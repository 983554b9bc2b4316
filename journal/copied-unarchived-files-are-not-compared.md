# Files copied into `unarchived/` are compared only at a start

**Found by** a model that tested the fixes of storage.

**Symptom.** A running node served the abandoned blocks of such a file, and a new archive stopped with a conflict.

**Cause.** Each comparison begins at the height at which the last one ended.

**Fix.** None was tried.

**Cost.** None.

**Test.** None.
