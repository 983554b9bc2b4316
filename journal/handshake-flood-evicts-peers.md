# A flood of connections evicted the handshakes of validators

**Found by** a model that read the peer protocol, and reproduced on a running node.

**Symptom.** After 400 idle connections from one address, the node reset an earlier, unauthenticated connection from another address. A flood that repeats this within a handshake's round trips keeps every peer from connecting inbound.

**Cause.** A full list of handshakes evicted its oldest entry, whatever its source.

**Fix.** It evicts from the sources that most exceed what their known peers need, which is 9 connections each. The API's rule, the largest source first, was rejected: the three lanes of a validator would rank above a flood with one connection from each of many addresses.

**Limit.** A flood from more sources than the list has entries can still evict a peer whose source is unknown, such as a new follower, and so can a flood from the peer's own source. The node's own dials are not affected. Nothing bounds the CPU time of TLS handshakes but the size of the list.

**Tests.** `TestFloodOfHandshakesEvictsNoConnectionOfAPeer`, `TestSourcesOfPeersAreRecorded`.
