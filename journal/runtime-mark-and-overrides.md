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

### Why an override by release 5 is fenced again

No rule can accept that override and also detect every image. Compare two histories, each without a reboot:

1. The node votes up to height 9. Its record is lost, and release 5 overrides it.
2. Release 5 overrides a lost record under a fast clock, and an image is taken. The clock is corrected. The record is lost again, and the node is fenced, resumes and votes up to height 9. Then the image is restored.

Both end with an overridden record that has no ballot and has cleared fence 1, in a file born after the origin, beside a mark at height 9 whose origin has cleared no fence. The first must sign height 9, and the second must not. Release 5 stored nothing else that orders the override and the mark. With the second loss left out, the origin shows cleared fence 1, but so it does before any second override.

We considered exempting a record that has cleared a higher fence than the origin. That accepts the second history even with a correct clock. Also requiring the later birth time accepts it with a fast one, which is the bug above with one more disk fault. A needless fence costs a repeated command, and the other error signs twice, so the fence stays. `TestImageOfAnOverrideByRelease5IsFencedAfterTheVotesOfAReplacementDisk` fails with the first rule.

### A start in a new runtime directory hid a mark

**Found by** a review of the fix above. A node listed the marks of its other runtime directories as superseded without comparing them with its record. An image that was started once with another directory, even without a vote, was therefore accepted in the original one, where release 5.1 fenced it.

**Fix.** The node checks every mark, as commands do, so it also detects the image in the new directory. It supersedes a mark only once its record has reached it, or has a fence or an override.

**Cost.** A mark that an earlier release left in a retired directory, above the end of an abandoned chain, fences the validator once. Any local user can write below `/dev/shm`, and so can cause a fence, but never lift one.

**Test.** `TestStartOfAnImageInANewRuntimeDirectoryHidesNoMark`.
