# A rotation to a node that reached only its seed halted the network

**Found by** a model that tested the operator's tools.

**Symptom.** The new node of a rotation reached only the old one. One of the other three validators stopped, and the old node gave the last approval. The check passed, and no block committed afterwards.

**Cause.** The check counted every follower that was connected to the node asked, although that node was leaving the set and would relay nothing.

**Fix.** In the approval that enacts a proposal, a follower counts only if a node reports its link to a live validator that remains. Applying that to every approval was rejected: an operator usually has a token only for its own node, so it could not approve its own rotation in a network that needs its power. Reporting a follower's links needs a new peer message, which the nodes of earlier builds would lack.

**Cost.** If the quorum needs the new node, a remaining validator must approve last.

**What remains.** Followers that are a quorum by themselves, as when the whole set is replaced, are still assumed to reach each other. They have no reason to connect before the change.

**Test.** `TestLastApprovalNeedsALinkFromTheFollowerToARemainingValidator`. `TestLastApprovalNeedsLinksWithinAQuorumOfFollowers` is expected to fail.
