# A restarted validator on a slow link stays behind

This bug is open.

**Found by** a model that tested consensus, on separate processes.

**Symptom.** At 3,000 tx/s, a validator votes with 3 of its 7.5 Mbit/s. After 10 s of downtime it stays about eight blocks behind, with its link full.

**Cause.** Relays resume their shards once it is within eight blocks. It still downloads each of those blocks whole, and the two copies exceed the link.

**What failed.** Relays stopped the shards of a validator that had trailed for eight heights, until it was at most one block behind. In three runs on real processes, it ended two to four blocks behind and did not rejoin. In the simulator it ended four behind instead of six. The change was not kept.

**Not tried.** The validator could commit those heights from the shards and votes that it has deferred, instead of downloading them. It keeps only 24 early messages and 64 early shards of each peer, so it would need a fallback.

**Test.** `TestValidatorRejoinsOverALinkThatSufficesForVoting` is expected to fail. Without the outage, its validator stays current.
