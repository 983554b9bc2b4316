# A low checkpoint accepted the abandoned chain's later blocks

**Found by** a model that read the code of checkpoints.

**Symptom.** With a checkpoint below the end of the abandoned chain, both SDKs returned that chain's later balances and receipts from a node that had stayed on it. `receipt verify` and `CheckAncestry` accepted its later receipts although they had a node of the kept chain.

**Cause.** Above the checkpoint only the certificate was checked, and both chains have the same validators.

**Fix.** Before either SDK accepts a later block from a node, it reads that node's header at the checkpoint's height. `CheckAncestry`, and `receipt verify` with `--node` or `--home`, compare a later receipt with the header of such a node. If no node is current, the command warns and verifies offline as before.

**Cost.** One request for each endpoint of a client that has a checkpoint, and one for each block of a receipt file.

**What failed.** Nodes counted the request for that header as one of a client's 16 block streams. A model that tested the fix ran 16 `credits` commands, after which `transfer` and `balance` with a checkpoint failed. A node no longer counts a request for one committed header. The test is `TestCheckpointNeedsNoFreeBlockStream`. Earlier builds [still count it](stream-limit-bypassed-the-checkpoint.md).

**What no client can do under rules 1 to 5.** The block is still accepted offline, from a node that lies about the checkpoint's height, and after the nodes have pruned the height in question. Take a certified header H at least two heights above the checkpoint C. Its only reference to history is the hash of its parent, which tells nothing without that parent's header. A verifier that lacks one header between C and H therefore has inputs of the same form whether or not H descends from C, and must accept both or reject both. Rejecting both refuses every genuine receipt offline, and every read once one of those headers is pruned. Until then each new client would download 600 MB for each day since C, at 150 validators. Linking a fixed number of headers moves the gap to a higher block. A short proof needs an accumulator of block hashes in the header, which is a new protocol version.

**What was tried.** We linked every later header to the checkpoint by parent hashes. That rejects the abandoned block, but `TestPrunedCheckpointKeepsLaterBlocksValid` then fails with `height 2 is pruned`: no client with a checkpoint could use a pruned node. If `pruned` waives the link, a lying node just says `pruned`.

Comparing each header with a second node's would expose a liar only while that node answers and holds the height. We did not build it. It adds a request for every block of every receipt and statement, for as long as the checkpoint is set, and helps only after three events together: a fork, a checkpoint below the height that the manual requires, and a lying node.

**Tests.** `TestCheckpointRejectsLaterBlocksOfAnAbandonedNodeOrReceipt`, `TestPrunedCheckpointKeepsLaterBlocksValid`, `TestForkRunbookRejectsReceiptsOfTheAbandonedChain`; in TypeScript, "a trusted block admits only its ancestors". `TestAbandonedBlockAboveTheCheckpointIsRejected`, whose node shows the right checkpoint and then an abandoned block, is expected to fail.
