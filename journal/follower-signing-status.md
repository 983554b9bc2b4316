# The quorum check counted a follower that could not sign

Three models, which tested consensus, the API and operations, each halted a network of four by rotating a key while another validator was down. The new node's `data/` had been emptied or copied. A stale signing record needs handshake replies from a quorum without the node itself, which a follower with one seed never gets. Nothing reported that, and `governance approve` counted every current follower.

A follower now tells its peers at each commit whether it could sign, in a message with its own capability, and the check counts only those that say so. It no longer counts a reporting validator that is fenced or draining either. Letting the node vote because its key is new was rejected: with an empty disk and one seed, it cannot know that.

The cost is that a follower of an earlier build, or one seen through such a node, no longer counts. That matters only if the quorum depends on it.

Test: `TestFollowerWithoutSigningRecordDoesNotCountAsOnline`.
