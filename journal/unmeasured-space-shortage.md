# A quota ended the process, and other shortages closed the API in a loop

**Found by** models that tested storage and deployment.

**Symptom.** At the limit of a Btrfs quota, the node exited at every start. With no free inode, or a full volume under `signing_mark`, it reopened its data four times a second, and the API refused connections.

**Cause.** Recovery knew only `ENOSPC`. It then waited only while `statfs` showed too few bytes on the data volumes, so any other shortage ended the wait at once.

**Fix.** `EDQUOT` is a shortage too. After one, the node waits until real writes succeed: eight unlinked files in each directory, and then the signer's own record and mark. `status` names the failing write. If the probe of the block log fails, the space that `statfs` showed counts as unusable, so the budget shrinks and the node prunes.

The budget and the reserve also respect the limit of a Btrfs subvolume, which any user can read from sysfs (`TestVolumesReflectTheQuotaOfABtrfsSubvolume`). At first only the node measured that way, and a model that tested the fix exhausted the quota with backups. Every measurement now includes it.

sysfs also shows the limit of a group of subvolumes, but not its members. Once less than 1 GiB of such a limit remains, the node therefore tries to allocate slightly more, every 10 s. In an experiment, Btrfs refused 200 such allocations in a median of 12 ms, took no space, and failed none of 204 concurrent writes. A node outside the group allocates that space for a moment (`TestVolumesReflectTheQuotaOfAGroupOfBtrfsSubvolumes`).

**Not done.** The reserve still ignores any other quota that `statfs` does not show, so such a node stops voting at the limit without pausing payments first. `quotactl` covers only some file systems, and the systemd unit filters it. The test machine's kernel supports no user quotas, so neither that call nor the allocation could be tried against one. Allocating the reserve as a probe would take the space from the votes that it protects.

**Cost.** A shortage lasts at least 3 s.

**Test.** `TestExhaustedQuotaIsRecoverable` and `TestShortageThatFreeBytesDoNotShowKeepsTheAPIOpen`.

`TestPaymentsPauseBeforeAHiddenQuotaIsExhausted` shows the remainder, and is expected to fail.
