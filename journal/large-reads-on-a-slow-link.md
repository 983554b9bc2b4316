# Large reads of the Go client never completed on a slow link

**Found by** a model that searched the code for fixed timeouts, and on real links by one that tested the clients.

**Symptom.** A response that needs over 4 s failed at every retry. A page of 64 transitions, or the 256 headers that lead to a checkpoint, has over 1 MB at 150 validators. A payment file of 2,000 rows was never paid at 4 Mbit/s. A stream retried a block that needs over 30 s without end, and a paid ID in a large block read as `consumed` at 1 Mbit/s.

**Cause.** Each call had 4 s in total, and a block's timeout stopped doubling at 30 s. A node counted as silent until the first MiB of the block had arrived.

**Fix.** A response must begin within 4 s, and may then take 32 s while its connection receives 32 kbit/s. The client counts bytes at the connection, because Go delivers an HTTP/2 frame of 512 KiB only as a whole. A block's timeout doubles up to 8 minutes while each attempt begins to receive it. After such a timeout, the search for a payment also tries the statement index. TypeScript already doubled its timeout after a partial response.

**What failed.** That sufficed for the payment file at 4 Mbit/s, but not at 1 Mbit/s, where the last of its eight concurrent reads of key statuses had not begun after 4 s. The client now starts with one such call, and doubles their number while they are fast. That adds up to three round trips.

**Cost.** A node that sends slowly on purpose holds a read for up to 32 s instead of 4 s, and then counts as unhealthy.

**Tests.** `TestLargeResponseOutlastsTheCallTimeout`, `TestKeyStatusCallsDoNotShareASlowLink`, `TestBlockTimeoutKeepsGrowingOnlyWhilePartsArrive`, `TestBlockWhoseFirstPartIsIncompleteCountsAsArriving`.
