# A follower that seeded another never loaded a snapshot

**Found by** a model that tested consensus.

**Symptom.** Two followers in a chain returned after their validator had pruned their next block. The first stayed at height 1 of 373 until the second was stopped.

**Cause.** A follower believed a height only from most of its connected peers, so that one faulty peer cannot make it unavailable. Its own downstream follower counted against its seed. So did a second seed that had stopped, and the followers of a starting validator.

**Fix.** A peer that is not ahead counts only if it would hold a later block: it is a validator that votes, it had the head before this node, or its lease is running. For a starting validator, every validator of its set counts.

**Cost.** While the network is stalled, a faulty peer can make a restarted follower report `catching_up` if its seeds are followers. It is not current then anyway.

**Test.** `TestOnlyPeersThatConfirmTheHeadHideTheHeightOfASeed`, which includes the case of `TestLaggingFollowerDoesNotHideTheSeedHeight`.
