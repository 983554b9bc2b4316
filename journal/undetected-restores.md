# Restores that escaped the fence

**Found by** a model that listed the known bugs from the manual. Tests then showed each.

## A copy from before the first start

**Symptom.** A home that was copied after `nerova init`, and put back after its original had voted, signed without a fence. It passed unless it met its own signature in a block or in a handshake.

**Cause.** A record was bound to its file only at the first start, so that a home can be prepared on another machine.

**Fix.** The record from `init` already holds its file's identity, and the first start replaces that file. An unused record in that file is thus the original. One in any other file is an unconfirmed copy, whose file stays unchanged, so that a restart does not confirm it. It becomes stale as soon as the node holds a block. A handshake that completes at height 0 confirms it, because that is how a network is founded.

**Cost.** A prepared copy that first starts after block 1 is fenced for two blocks. The others committed block 1 without it, so that needs an override only if they have lost their quorum since. An unused record of release 3 holds no identity, and counts as a copy. A copy that is restored while a quorum also shows height 0 cannot be told from a founding.

**Test.** `copy_before_first_start` and `copy_founds_network` in `TestScripts` of `consensus/restart`.

## A backup from the second before a power loss

The backup must be written into the existing files, and the power loss must have dropped the later rename of the step file.

| Attempt | Result |
|---|---|
| Sync the directory before each signature leaves | It closes the case. `BenchmarkSign` went from 0.45 to 1.35 ms (medians of three, on a loaded machine). With 1 s fsyncs on a needed validator, `TestTimeoutsAdaptToTheDiskOfANeededValidator` fell from 15 blocks a minute to 7, and with 1.5 s from 11 to 3. That breaks the 5 s promise in a far more common situation, so it was undone. |
| Sync the name and the record concurrently (not built) | A power loss can then leave the name one vote ahead, exactly as such a restore does. Validators vote at the same moment, so a common power loss would fence a third of them. |
| The record's change time (not built) | `cp -a` changes it exactly as the `chown -R` of a container's start does. |
| A copy of the record in an extended attribute, under the same sync (prototype on ext4) | An overwrite leaves it, so a start could use the newer copy without a fence. A write took 0.65 to 0.94 ms instead of 0.2 ms, because it commits the journal. An image of the mounted volume had the attribute ahead of the data, so the last step alone would fence after a power loss. The whole record is needed, but ext4 refused 7,000 bytes, which is less than the lock of a large set. |
| Unwritten blocks beyond the end of the record (chosen) | The other attempts tried to make the last vote's evidence durable. This one detects the overwrite itself: `cp` truncates the file before it writes and `rsync --inplace` afterwards, and both free the blocks. |

On loop devices with ext4, XFS and Btrfs, a file kept its 272 sectors through `chown`, `chmod`, `touch`, a remount and a copy of the mounted image. It had 16 after `cp`, `cp -a` or a truncation to its own size, and on ext4 after `rsync --inplace`.

**Cost.** 128 KiB, and two `stat` calls for each vote, which notice if a defragmentation has freed the blocks. No sync is added. A current backup that is written over a killed node's record is fenced too. A clean stop drops the blocks, since the next start replaces the file anyway.

**Test.** `TestBackupFromJustBeforeAPowerLossIsDetected` and `TestOverwriteAfterAPowerLossIsDetectedOnRealFileSystems`.

**Remainder.** Other file systems get no such blocks, because one that lost them in a power loss would fence every validator. `dd conv=notrunc` keeps them. `TestBackupFromJustBeforeAPowerLossIsDetectedWithoutATruncation` is expected to fail.

## A disk image without a reboot

**Cause.** Rolling back a volume that holds the whole home also rolls back the mark. Only the machine's memory is newer.

**Fix.** The node writes the mark to `$RUNTIME_DIRECTORY` too, which the systemd unit keeps in memory across restarts. A power loss empties it, and a missing mark is no evidence, so nobody is fenced then. `/dev/shm` would need no unit, but any local user could plant a mark there, and `RemoveIPC` empties it at each stop.

**What failed.** The mark first exempted records of release 4, whose override cannot lower it. A model that tested the fix rolled back to an image from just before the upgrade, and the validator signed again. The exemption is gone. The same model found that `fence override` did not see this mark, so a node that detects a rollback copies it to `signing.mark`.

**Cost.** One write to memory for each vote. An installed unit must be replaced. [Overrides](runtime-mark-and-overrides.md) needed a later fix.

**Test.** `TestImageRestoredWithoutARebootIsDetected`, `TestImageFromBeforeTheUpgradeOrTheFirstStartIsDetected` and `TestVolatileMarkFencesNoIntactRecord`. A real validator on ext4, XFS and Btrfs was fenced after a rollback of its volume, and after `cp -a` into its record, but not after a power loss alone. The first build of release 5, on ext4, was fenced in none of the three.

## A disk image after a reboot: no fix is possible

An image that includes the mark gives the node the same bytes, identities and times as a power loss at the moment of the image, followed by a long outage. If those who saw the later votes are offline, its peers send the same messages in both cases too. A node must vote after that outage, since a quorum that lost power has nobody to fence it. It therefore votes after the restore. Only storage that is never restored can separate the two, and that is `signing_mark`.

An image that lacks the mark equals a recreated container that kept only `data/`. Release 4 fenced both, and recreating two of four validators halted the network ([restored-disks](restored-disks.md)). An image between `move prepare` and `move finish` equals the destination, and signs only if the operator runs `move finish` on both. `TestRestoredDiskImageDoesNotSignTwice` stays expected to fail.

| Other evidence (not built) | Why it fails |
|---|---|
| The boot ID, stored in the record | It differs after a restore with a reboot and after a power loss. It is equal after a rollback without one and after a kill. |
| Votes that peers have seen | The handshake already returns the last one, and a mismatch fences. Storing them durably would not help: in the fork, the connected validators were restored too or had stopped before those votes. |
| Without a mark, wait for every validator's reply | It would prevent a second chain from images that lack the mark. Containers that keep only `data/` would then halt after a common power loss until the last validator returns. |
