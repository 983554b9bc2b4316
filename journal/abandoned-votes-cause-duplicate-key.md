# Votes of an abandoned chain stopped validators as duplicates

**Found by** a model that tested the operator's tools.

**Symptom.** One validator was paused while the others abandoned lost blocks and resumed. When it reconnected, all three stopped with `duplicate_key`.

**Cause.** A peer returns a validator's latest vote in its handshake reply. After the handshake, any unrecorded vote above the handshake's height counted as one of a second process. An abandoned chain has such votes.

**Fix.** Under an override, the vote in each peer's first reply counts as forgotten, whatever its height. The validator times out of that round when it gets there.

**Cost.** One failed round at the old chain's last height. After an override, a second process is detected by its next vote instead of by a peer's first reply.

**Test.** The script `abandoned_votes` of `TestScripts` in `internal/consensus/restart` fails without the fix.

## After a restart

**Symptom.** An override of a lost record ends with the first vote, because no old height is known. After one more restart, the old vote stopped the validator again.

**Fix.** Every override stores a cleared fence of at least 1, which every release preserves. For such a record, a vote in a peer's first reply counts as abandoned if it is above the handshake's bound, and more than two heights above both that peer and the validator's last vote. Only that ballot from that peer is excused, and the validator times out of its round.

**What was rejected.** Ignoring such a vote for every record: without an override, it is the only sign that the key signs a second chain. Raising the handshake's bound to it would hide a second process at all lower heights.

**Cost.** After an override, the first reply of a lagging peer no longer proves a second process or a restored image. The replies of current peers and the certificates still do.

**Test.** `TestAbandonedVoteIsNoDuplicateAfterARestart` fails without the fix. `TestUnrecordedVoteIsDetectedAfterAnOverrideHasEnded` checks the detection. On four processes, the earlier build stopped both running validators as `duplicate_key`, and this one committed beyond the abandoned height.

**What remains.** An abandoned vote looks like that of a second process if the validator restarts within two heights of it, or if an earlier build overrode the lost record. Restarting the peer that holds the vote removes it.
