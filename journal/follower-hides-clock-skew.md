# A follower reported no clock skew

**Found by** a model that tested the operator's tools.

**Symptom.** A follower with one seed, whose clock was 3 or 30 s ahead, reported a skew of 0, so `NerovaClockSkew` could not fire. So did any follower whose seeds were followers.

**Cause.** The skew was measured against the median of the node and the connected validators, and of two clocks against the later one.

**Fix.** A follower measures against all of its peers, and reports the whole difference to a sole peer.

**Cost.** A follower whose only seed has a wrong clock raises the alert too.

**Test.** `TestFollowerMeasuresItsClockAgainstAnyPeers` fails without the fix.
