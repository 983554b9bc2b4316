# A validator could make every node dial that node's own services

**Found by** a model that read [the journal of peer addresses](peer-addresses.md).

**Symptom.** In a unit test, a peer's name that resolved to a loopback or link-local address was selected for dialing. Such a dial sends one TLS ClientHello, and its answer reaches nobody.

**Cause.** Any address that a validator signed, or whatever its DNS name resolved to, was dialed.

**Fix.** After resolving, the transport drops local addresses, unless the operator configured them or the network itself is local. Checking the record instead would miss DNS names.

**Cost.** A peer whose name the operator maps to a local tunnel needs an entry in `peer.nodes`.

**What remains.** A validator can still name a private address or a third party's host. A node cannot learn who answers at an address without dialing it. Refusing private addresses was rejected: consortia run on private networks, and a cloud's DNS resolves a public name to a private address for nodes in the same network, so correct validators would lose their links.

A narrower rule fails in the same way. Permitting private addresses only in a wholly private network cuts those cloud links, and permitting the node's own subnets permits the hosts that most need protection. A correct validator that moved to a private address and a faulty one that names it sign the same record.

**A fix that was reverted.** Either end of a link dials, so we made a validator with only public addresses skip private ones, and relied on a correct peer to open the link. A model that tested this moved one validator from a private to a public address. It skipped every peer, and the peers knew only its old address, because a new one arrives only over a session. A network of three validators then committed no block. That is worse than an unsolicited handshake, and the moved node cannot distinguish its peers' addresses from those that a faulty validator names.

**Tests.** `TestRemotePeerIsNotDialedAtALocalAddress`, `TestOnlyALocalNetworkOrTheOperatorPermitsLocalAddresses`. `TestRemotePeerIsNotDialedInAPrivateNetwork` is expected to fail.
