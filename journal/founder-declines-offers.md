# A founder that lost its data declined every offer of transitions

**Found by** a model that tested the [offers of transitions](validator-knows-no-current-key.md).

**Symptom.** One validator founded a network, added three others and lost `data/`. It stayed at height 0 and refused all three.

**Cause.** A node accepted offers only without a connected quorum. The founder alone was a quorum of the genesis set. The same held for several founders that lost their data together, and for old backups.

**Fix.** A node also accepts offers when it has committed no block for 5 s, whatever power is connected.

**Cost.** Nodes of a halted network complete up to two TLS handshakes a second with unknown keys.

**Test.** `TestConnectedQuorumAcceptsOffersWhileItCommitsNothing`.
