# `verify` passed an archive that had lost its oldest block file

**Found by** a model that tested operations, from the code. A test then showed it.

**Symptom.** After the file was deleted, `verify` exited with 0 and only printed a higher first height.

**Cause.** A log without its oldest file is a valid pruned log. Other nodes record their range, but archives did not, because they backfill.

**Fix.** An archive names its lowest height in an empty file, which a restart never raises, and `verify` compares the log with it.

**What was rejected.** Requiring height 1 would fail for ever in a network whose oldest blocks are lost. With the range marker of other nodes, the archive would keep claiming the lost blocks.

**Cost.** If no copy exists, the operator deletes the file, as the error says.

**Test.** `TestVerifyFindsThatAnArchiveHasLostItsOldestFile`.
