# A needless fchown stopped the node

**Found by** a model that tested deployment.

**Symptom.** On a group-writable volume that root owns, and under the systemd unit's filter at a mount point of root, every start exited with `chown: operation not permitted`.

**Cause.** Each atomic replacement gave the new file the old one's owner, even if it had that owner already, and tolerated a failure only in the user's own directory.

**Fix.** No call is made that would change nothing. A file that its group may read and write keeps its group and mode, and may change its owner.

**Cost.** The previous owner of such a file keeps access only through that group.

**Test.** `TestGroupMemberReplacesAGroupWritableFile`. No test of the suite installs the filter.
