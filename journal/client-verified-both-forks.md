# The Go client verified both sides of a fork

**Found by** a model that tested the SDKs.

**Symptom.** One client returned two blocks of one height without an error. After a block stream met a block with another parent, later reads still succeeded.

**Cause.** Only the cache of 256 headers recorded a conflict. The stream's parent check and the comparison of transitions failed one node, and failover replaced their error.

**Fix.** The client keeps a keyed 31-bit fingerprint of the block hash at each height that a verified header, its parent hash or a transition names. Any mismatch stops it, and failover returns that error before any other.

**Cost.** Memory grows by about 0.4 MB for each day of 1 s blocks. Any bounded cache would have kept the bug.

**Test.** `TestEveryKindOfForkEvidenceStopsTheClient`. The stale header of `TestFalseOrStaleAssetTableIsRejectedAndFailsOver` moved from height 4 to 3, because it was not the parent of that test's header at height 5.

**Open.** A checkpoint below the end of the abandoned chain accepts that chain's later blocks (`TestAbandonedBlockAboveTheCheckpointIsRejected`, expected to fail). Both chains have the same validators, and a header of rules 1 to 5 names only its parent. The only evidence is therefore every header since the checkpoint: 600 MB for each day at 150 validators, which nodes prune and an offline verifier lacks. Linking a fixed number of them moves the same gap to a higher block. A fix needs an accumulator of block hashes in the header.
