# A transient read error on every validator halted the network

**Found by** a model that tested storage.

**Symptom.** After one failed read of the state on each validator, all waited for a snapshot for ever, although every state verified.

**Cause.** One `EIO` became a durable snapshot request. A node with such a request offers no state, and read its own again only after a peer's offer.

**Fix.** If no peer offers a state and no download has begun, the node verifies its own, and continues with it if it is intact. It repeats a failed verification. The next start compares the root with the certified header, as always.

**Cost.** The verification reads the whole state, and the node accepts no offer meanwhile. Validators that all have permanent damage still cannot repair each other's states.

**Test.** `TestNetworkResumesAfterATransientReadErrorOnEveryValidator`.
