# An incremental backup linked a damaged file

**Found by** a model that read the code. A test then showed it.

**Symptom.** After one bit of a backup's block file flipped, each later `backup --base` exited with 0 and had the same damage, until the node had pruned the intact copy.

**Cause.** A file was identified by its size and its two ends.

**Fix.** The command checks every checksum of the base's block log, and copies a damaged file from the node again.

**Cost.** Each such backup reads all blocks of its base. A state that `--reuse-state` links is still not read.

**Test.** `TestBackupLinksNoDamagedBlockFileOfItsBase`.
