# A quota ended the process, and other shortages closed the API in a loop

**Found by** models that tested storage and deployment.

**Symptom.** At the limit of a Btrfs quota, the node exited at every start. With no free inode, or a full volume under `signing_mark`, it reopened its data four times a second, and the API refused connections.

**Cause.** Recovery knew only `ENOSPC`. It then waited only while `statfs` showed too few bytes on the data volumes, so any other shortage ended the wait at once.

**Fix.** `EDQUOT` is a shortage too. After one, the node waits until real writes succeed: eight unlinked files in each directory, and then the signer's own record and mark. `status` names the failing write. If the probe of the block log fails, the space that `statfs` showed counts as unusable, so the budget shrinks and the node prunes.

The budget and the reserve also respect the limit of a Btrfs subvolume, which any user can read from sysfs (`TestVolumesReflectTheQuotaOfABtrfsSubvolume`). At first only the node measured that way, and a model that tested the fix exhausted the quota with backups. Every measurement now includes it.

**Not done.** The reserve still ignores any other quota that `statfs` does not show, so such a node stops voting at the limit without pausing payments first. `quotactl` covers only some file systems, and a system call filter can kill a process for it. Allocating the reserve as a probe would take the space from the votes that it protects.

**Cost.** A shortage lasts at least 3 s.

**Test.** `TestExhaustedQuotaIsRecoverable` and `TestShortageThatFreeBytesDoNotShowKeepsTheAPIOpen`.

`TestPaymentsPauseBeforeAHiddenQuotaIsExhausted` shows the remainder, and is expected to fail.
