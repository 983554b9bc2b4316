# A follower refused every client if the clock of its only seed was ahead

**Found by** a model that tested consensus, on separate processes.

**Symptom.** The seed's clock was 30 s ahead. The follower had a correct clock, the latest block and a valid lease, and stayed in `catching_up`.

**Cause.** A follower checks a lease against the age of its head by the median clock. Of two clocks it took the later one, here the seed's.

**Fix.** With one connected peer, it checks the lease by the local clock. That peer's clock was no protection, since a peer that forges a lease can also report any time. A peer that grants no leases is still checked against the later clock.

**Rejected.** Taking the median nearest to the local clock for every even count would let one of three peers defeat the check on a follower whose clock is behind.

**Cost.** If the local clock is behind, a sole peer's false lease is accepted for that much longer, even if the peer reports its true time. A follower whose own clock is over 15 s ahead of the block times still refuses clients while it has one peer, and its status names that cause.

**Test.** `TestFollowerIsCurrentAlthoughTheClockOfItsSeedIsAhead`.

**What remains.** A follower whose clock is 30 s ahead of an honest sole peer receives the same messages as a correct follower whose sole peer delays the chain by 30 s and forges its clock and leases. It must refuse both, as the first build of release 5 did, which took the later of the two clocks. The same holds within the tolerance of 10 s: each second of false lease that it rejects is a second of clock error or commit latency that it no longer tolerates. `TestFollowerWithOnePeerIsCurrentAlthoughItsClockIsAhead` and `TestFalseLeaseDoesNotKeepAnOldStateCurrent` are expected to fail.
