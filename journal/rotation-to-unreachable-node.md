# A rotation to a node that reached only its seed halted the network

**Found by** a model that tested the operator's tools.

**Symptom.** The new node of a rotation reached only the old one. One of the other three validators stopped, and the old node gave the last approval. The check passed, and no block committed afterwards.

**Cause.** The check counted every follower that was connected to the node asked, although that node was leaving the set and would relay nothing.

**Fix.** In the approval that enacts a proposal, a follower counts only if a node reports its link to a live validator that remains. Applying that to every approval was rejected: an operator usually has a token only for its own node, so it could not approve its own rotation in a network that needs its power. Reporting a follower's links needs a new peer message, which the nodes of earlier builds would lack.

A model that tested this fix halted a network whose quorum also needed a validator on release 3, for which nobody relays. The check now treats every unreported link of a follower as missing, and computes the quorum from that topology.

**Cost.** If the quorum needs the new node, a remaining validator must approve last. A needed validator on releases 1 to 3 must be upgraded first, even if no firewall separates it from the new node.

**What remains.** Followers that are a quorum by themselves, as when the whole set is replaced, are still assumed to reach each other. They have no reason to connect before the change.

**Tests.** `TestLastApprovalNeedsALinkFromTheFollowerToARemainingValidator` and `TestLastApprovalNeedsADirectLinkToAValidatorThatCannotRelay`. `TestLastApprovalNeedsLinksWithinAQuorumOfFollowers` is expected to fail.
