# One failed node made a repeated payment hang

**Found by** a model that tested the SDKs.

**Symptom.** With a limited token and one paused node of four, a repeated payment waited for minutes and then said `consumed` instead of `paid`.

**Cause.** The clients read the statement only after every node had denied the block. In Go, a silent node also renewed the deadline, as if the network were halted.

**Fix.** Each node gets both requests in one attempt. A timeout renews the deadline only if the block is not known to be committed, or if a part of it arrived. A denied read no longer marks a node as unhealthy.

**Tests.** `TestFailedNodeDoesNotHideThatTheOthersDenyBlocks`, `TestReadOfACommittedBlockEndsAlthoughANodeIsSilent`, `TestDeniedReadLeavesTheNodeHealthy`; in TypeScript, "a failed node does not hide that the others deny blocks".
