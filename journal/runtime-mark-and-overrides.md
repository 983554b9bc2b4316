# The mark in memory misjudged overrides

**Found by** a model that tested the fixes for [restored images](undetected-restores.md#a-disk-image-without-a-reboot).

**Symptoms.**

- A rollback to an image from just after `fence override` signed its heights again, and lost a confirmed payment.
- A validator that abandoned blocks, voted under release 4 and upgraded below its former height was fenced.
- `move begin` handed a rolled-back record to another machine as intact.

**Cause.** Commands did not know the runtime directory, so an override could not lower that mark, and the node exempted every record with the override flag. The flag does not say whether the override came before or after the mark, and release 4 clears it with a vote.

**Fix.** Every process moves the record to a new file. The node stores the birth time of its own file and the record's cleared fence beside the mark. Only a record in a newer file is exempt, and only if it has the flag or has cleared another fence, which every release preserves. The node also stores the directory's path beside the record, so that commands read the mark. Otherwise any command would have moved a rolled-back record to a newer file.

**What was rejected.** Letting the command lower the mark, with no exemption, would fence a validator again after an override by an earlier build.

**Cost.** Two small files. A file system without birth times keeps the former behavior. If the clock steps back between a start and an override, the override may have to be repeated.

**Test.** `TestImageOfAnOverriddenRecordIsDetectedWithoutAReboot`, `TestUpgradeAfterAbandonedBlocksIsNotFenced` and `TestRolledBackRecordCannotBeMoved`. `TestImageOfAnOverriddenRecordIsDetectedWithoutBirthTimes` is expected to fail.
