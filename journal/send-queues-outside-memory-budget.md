# Send queues and caches could exceed the memory limit

**Found by** a model that read the code behind the promise that a node refuses payments instead of exceeding its memory limit.

**Symptom.** In unit tests, 49 peers that did not read retained over 3 GiB under a heap budget of 512 MiB, and the state's caches could grow to 1.3 GB under any limit. No real node was driven out of memory.

**Cause.** Each send queue, each cache and the catch-up window had only its own fixed bound.

**Fix.** The queues share a quarter of the heap's budget. Beyond it each bulk or sync queue keeps an equal part of another tenth, so stalled peers cannot exclude the others, and the node closes the largest sessions that receive less than 64 KiB of a write in 3 s. The consensus lane counts toward the total but is never refused for it. The caches shrink in proportion to what the limit leaves beside the minimum heap, and the catch-up window takes at most a fifth of the heap. Its minimum of four blocks shrinks to what fits half of the heap, and at least one. Before the first reply it assumes 40 MiB a block, because the first four requests would otherwise cause the same peak. That matters only for a heap below 320 MiB, and was not run on real processes.

| Rejected | Why |
|---|---|
| One shared bound | Two stalled peers would stop the shards to all others. |
| Always accept a message for an empty queue | That is 40 MiB for each peer. |
| Close any session whose write takes 3 s | That was the first fix. A model that tested it had six followers on 1 Mbit/s reconnect for ever without completing a block. |
| Only refuse messages | A peer that answers pings but reads no replies would retain the shared part for ever, and no large block could be served. |

**Cost.** While the shared part is full, a stalled peer with a large backlog must reconnect, and slow readers delay large replies to others. Under a limit below about 2 GiB, more reads miss the caches.

**What remains.** The catch-up window is sized for the last block, so large blocks that follow small ones overfill it. Sizing it for the largest block would leave two requests under a heap of 512 MiB, and slow every catch-up. Candidates' bodies and received messages have no share of their own. They count toward the live heap, so the node refuses payments, but blocks near the 40 MiB limit can still exceed a heap of a few hundred MiB. A node cannot refuse a block that a quorum commits.

The shared part is not divided fairly. With six followers on 1 Mbit/s and a limit of 400 MiB, five made progress, and the sixth got no block in 100 s. We considered two changes, and ran neither. Extra space for the first message of an empty queue would raise the bound from 35% to at least 45% of a small heap, which risks a crash to avoid a delay. Limiting backlogs to half of the shared part would let stalled peers keep that half, because sessions close only once the whole part is full.

**Tests.** `TestSendQueuesOfStalledPeersFitTheMemoryBudget`, `TestPeerThatDoesNotReadReleasesTheQueueBudget`, `TestSlowReaderKeepsItsSessionWhileTheQueueBudgetIsExhausted`, `TestCachesFitASmallMemoryLimit`, `TestDownloadWindowFitsASmallMemoryLimit`, `TestDownloadWindowOfLargeBlocksFitsTheHeap` and `TestFirstDownloadWindowFitsTheHeapAtAnyBlockSize`. `TestCandidateBlocksFitTheHeap`, `TestDownloadWindowFitsTheHeapIfLargeBlocksFollowSmallOnes` and `TestBacklogsOfOtherPeersLeaveQueueBudgetForABlock` are expected to fail.
