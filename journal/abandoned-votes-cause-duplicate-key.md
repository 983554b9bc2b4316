# Votes of an abandoned chain stopped validators as duplicates

**Found by** a model that tested the operator's tools.

**Symptom.** One validator was paused while the others abandoned lost blocks and resumed. When it reconnected, all three stopped with `duplicate_key`.

**Cause.** A peer returns a validator's latest vote in its handshake reply. After the handshake, any unrecorded vote above the handshake's height counted as one of a second process. An abandoned chain has such votes.

**Fix.** Under an override, the vote in each peer's first reply counts as forgotten, whatever its height. The validator times out of that round when it gets there.

**Cost.** One failed round at the old chain's last height. After an override, a second process is detected by its next vote instead of by a peer's first reply.

**Test.** The script `abandoned_votes` of `TestScripts` in `internal/consensus/restart` fails without the fix. `TestAbandonedVoteIsNoDuplicateAfterARestart` is expected to fail.

**What remains.** An override of a lost record ends with the first vote, because no old height is known. After one more restart, the old vote stops the validator again. Ignoring every vote far above the peer's height would end that. But without an override, such a vote is the only sign that the key signs a second chain, so we kept the stop. Restarting the peer that holds the vote removes it.
