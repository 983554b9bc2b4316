# A validator that knew no current key never reconnected

**Found by** a model that tested the core.

**Symptom.** Three of four operators rotated their keys. The fourth validator then lost `data/`, or had been stopped meanwhile. It stayed in the mode `starting`, and refused the current validators that dialed it.

**Cause.** A node admitted only the sets of its own head, and only an admitted peer could send the transitions to a later set.

**Fix.** A refused validator [offers its transitions](../docs/specification/peer-protocol.md#offers-of-transitions) on a separate connection. The node verifies them from its own last transition, and admits the resulting set. That takes a quorum of keys that it admits already, so nobody gains access who lacked it.

Saving the known keys outside `data/` was rejected, because it covers neither a lost disk nor a stopped node. A session with restricted messages was rejected, because every handler would have to check the restriction.

**Cost.** A node without a connected quorum or [a recent block](founder-declines-offers.md) completes up to two TLS handshakes a second with unknown keys. They learn its public key and the height of its last transition, and can make it verify one invalid certificate each.

**What remains.** One current validator must run this build and know the node's address. Otherwise the node still needs `peer add`.

**Tests.** `TestValidatorWithAnEmptyDiskAdmitsTheSuccessorsOfItsGenesisPeers`, `TestRetiredQuorumCannotProveASuccessor` and `TestRefusedDialerOffersTransitionsWithoutASession`. The first replaces a test that expected the admission without any message, which no fix could pass after the loss of a whole disk.
