# The mark in memory misjudged overrides

**Found by** a model that tested the fixes for [restored images](undetected-restores.md#a-disk-image-without-a-reboot).

**Symptoms.**

- A rollback to an image from just after `fence override` signed its heights again, and lost a confirmed payment.
- A validator that abandoned blocks, voted under release 4 and upgraded below its former height was fenced.
- `move begin` handed a rolled-back record to another machine as intact.

**Cause.** Commands did not know the runtime directory, so an override could not lower that mark, and the node exempted every record with the override flag. The flag does not say whether the override came before or after the mark, and release 4 clears it with a vote.

**Fix.** Every process moves the record to a new file. The node stores the birth time of its own file and the record's cleared fence beside the mark. Only a record in a newer file is exempt, and only if it has the flag or has cleared another fence, which every release preserves. The node also stores the directory's path beside the record, so that commands read the mark. Otherwise any command would have moved a rolled-back record to a newer file.

**What was rejected.** Letting the command lower the mark, with no exemption, would fence a validator again after an override by an earlier build.

**Cost.** Two small files.

**Test.** `TestImageOfAnOverriddenRecordIsDetectedWithoutAReboot`, `TestUpgradeAfterAbandonedBlocksIsNotFenced`, `TestUpgradeAfterRelease4AbandonedBlocksIsNotFenced` and `TestRolledBackRecordCannotBeMoved`.

## Without birth times

The first fix still exempted every overridden record on such a file system.

**Fix.** No record is exempt there. Instead, an override lowers the mark. This also covers a clock that stepped back.

**Cost.** There, an override by an earlier build, or by a command that cannot see the runtime directory, leaves the mark. A record that is still behind it at the next start is fenced again.

**Test.** `TestImageOfAnOverriddenRecordIsDetectedWithoutBirthTimes`. On four processes on ramfs, with hard links standing in for the image, the earlier build accepted the image. This one reported it, and accepted the record after a new override.

## What remains

The expected failure that first showed the second symptom had a record of release 4 with neither the flag nor a cleared fence. The fix changed that test to an override by this build, and so hid that its input is still fenced. `TestUpgradeAfterRelease4OverrodeALostRecordIsNotFenced` restores the original body, as an expected failure.

Release 4 writes such a record when it overrides a lost one and votes. It writes the same files when it votes on an undetected image from before the upgrade. Exempting the first would exempt the second, so both stay fenced for two blocks.

## Birth times do not ascend

The fix above ordered birth times, which are wall-clock times. After an override with a fast clock, an image, a corrected clock and some votes, the restored image looked newer than the mark, and signed its heights again. The rule that retired the mark of an earlier runtime directory had the same flaw.

**Fix, in release 6.** An override lists the marks that it supersedes beside the record, each with its exact step and its writer's birth time, which is now only an identity. Any later vote or start changes the mark, so the list in an image no longer matches. memfs reports descending birth times, so every test of the signer runs against a clock that steps back.

**What was rejected.** A counter in the record. Two copies of a disk count independently, so one that ran several commands would outrank a mark that the other wrote later.

**Cost.** Releases 5.0 and 5.1 write no list. If their override leaves the record behind the mark, and release 6 is the next to start, it fences the validator again. An override by release 4 is recognized by the step file, which that release leaves alone. One comparison of times remains, for records of releases 1 to 3, which have no identity: it can add a fence, and never lifts one.

**Test.** `TestImageAfterAnOverrideWithAFastClockIsFenced`, `TestImageAfterAnOverrideByRelease4IsFenced` and `TestCommandAppliesTheMarkOfALaterRuntimeDirectoryAfterAClockStep`. Each fails with the earlier rule.
