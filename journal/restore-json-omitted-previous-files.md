# `restore --json` named no previous files

**Found by** a model that read the restore command.

**Symptom.** A script could not learn where the replaced files were, or that they held blocks that the backup lacked.

**Cause.** Only notices carried that information, and `--json` suppresses them.

**Fix.** The result has a field `previous`.

**Cost.** None.

**Test.** `TestRestoreLosesNoBlock/repeated`.
