# A validator could make every node dial that node's own services

**Found by** a model that read [the journal of peer addresses](peer-addresses.md).

**Symptom.** In a unit test, a peer's name that resolved to a loopback or link-local address was selected for dialing. Such a dial sends one TLS ClientHello, and its answer reaches nobody.

**Cause.** Any address that a validator signed, or whatever its DNS name resolved to, was dialed.

**Fix.** After resolving, the transport drops local addresses, unless the operator configured them or the network itself is local. Checking the record instead would miss DNS names.

**Cost.** A peer whose name the operator maps to a local tunnel needs an entry in `peer.nodes`.

**Private addresses.** Refusing all private addresses was rejected: consortia run on private networks, and a cloud's DNS resolves a public name to a private address for nodes in the same network, so correct validators would lose their links.

A narrower rule fails in the same way. Permitting private addresses only in a wholly private network cuts those cloud links, and permitting the node's own subnets permits the hosts that most need protection. A correct validator that moved to a private address and a faulty one that names it sign the same record.

Both arguments overlooked that either end dials. A validator now skips private addresses only if its own advertised host resolves to public ones alone, so a correct peer at a private address opens the link itself. In a cloud whose DNS gives private answers, the node's own name has one too, and nothing is skipped. Nor is it if the genesis has a private IP address, or if the lookup fails. The cost is an entry in `peer.nodes` where a firewall permits only the direction from the public to the private address.

**What remains.** A validator can still name a third party's public host. It can name any private address to a follower without a connected seed, and to the nodes of a private network. A node cannot learn who answers at an address without dialing it.

**Tests.** `TestRemotePeerIsNotDialedAtALocalAddress`, `TestOnlyALocalNetworkOrTheOperatorPermitsLocalAddresses`, `TestRemotePeerIsNotDialedInAPrivateNetwork`, `TestNodeWithoutAPublicAddressDialsPrivateAddresses` and `TestPrivateGenesisOrTheOperatorPermitsPrivateAddresses`. `TestThirdPartyAddressIsNotDialed` is expected to fail.
