# The Go client verified both sides of a fork

**Found by** a model that tested the SDKs.

**Symptom.** One client returned two blocks of one height without an error. After a block stream met a block with another parent, later reads still succeeded.

**Cause.** Only the cache of 256 headers recorded a conflict. The stream's parent check and the comparison of transitions failed one node, and failover replaced their error.

**Fix.** The client keeps a keyed 31-bit fingerprint of the block hash at each height that a verified header, its parent hash or a transition names. Any mismatch stops it, and failover returns that error before any other. The TypeScript client had no such record at all, and now keeps the same one.

**Cost.** Memory grows by about 0.4 MB for each day of 1 s blocks. Any bounded cache would have kept the bug.

**Test.** `TestEveryKindOfForkEvidenceStopsTheClient`; in TypeScript, "two blocks of one height stop the client" and "a second block at the height of a transition stops the client". The stale header of `TestFalseOrStaleAssetTableIsRejectedAndFailsOver` moved from height 4 to 3, because it was not the parent of that test's header at height 5.
