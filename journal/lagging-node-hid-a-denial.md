# A lagging node hid that the others deny a block stream

**Found by** a model that read the fix for streams that ended during a halt.

**Symptom.** `credits` and `StreamBlocks` waited without a message while one node was catching up and the others denied the blocks to the token.

**Cause.** Any `unavailable` counted as a halt, which restarts `RetryTimeout`.

**Fix.** The client asks the denying nodes for their latest header. If one is current, the network has not halted. Otherwise a halt needs two nodes that say `unavailable`, and one that is not catching up. The first fix lacked that condition, so two lagging nodes still hid a rejected token. Released nodes state their mode only in the refusal's message, so the client reads it there. Without a halt, the stream ends after `RetryTimeout` with the denial and the lagging node's reason. Ending on every denial was rejected, because one expired token would then end streams in each halt.

**Cost.** One request to each denying node for each retry. If only one listed node accepts the token, a halt ends the stream with the others' error.

TypeScript has no block streams and no halt tolerance: `timeoutMs` ends each of its reads.

**Test.** `TestBlockStreamReportsADenialAlthoughANodeLags`, and `TestBlockStreamReportsARejectedTokenAlthoughTwoNodesLag`. As an expected failure, the latter imitated a halt and could never pass. It now uses the message of a lagging node, and fails without the fix.

**What remains.** A model that tested this fix found that two disconnected nodes still hide the error, because they say the same in a halt. `TestBlockStreamReportsARejectedTokenAlthoughTwoNodesAreDisconnected` is expected to fail.
