# A lock from an abandoned chain halted the network

**Found by** a model that tested the operator's tools.

**Symptom.** Three of four validators abandoned lost blocks, and the fourth started later without the override. When the new chain reached the old chain's last height and round 0 failed, no block committed again, in five of five runs.

**Cause.** The late validator resumed its lock of that height, and sent the prevote certificate with its timeouts. A ballot does not name its parent, so the certificate verified. Every proposer then had to propose a block that every validator rejected.

**Fix.** A validator that holds the block of its highest prevote certificate, and sees another parent than its head, discards that block's certificates and any lock on it. No such certificate exists unless the chain has forked, so the rules of agreement are unchanged otherwise.

**Cost.** One hash comparison for each step. The height can lose a round while the block is fetched. Earlier builds still adopt the certificate, so the fix needs a quorum of this build.

**Test.** `TestPrevoteCertificateOfAnotherChainDoesNotStopTheHeight` fails without the fix. `TestDiscardedBlockReleasesOnlyItsOwnLock` checks that any other lock holds.

**Rejected.** Dropping the lock only when the record is resumed would not help if the late validator runs an earlier build.
