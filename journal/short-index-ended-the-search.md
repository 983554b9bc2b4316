# A short statement index ended the search for a payment of release 4

**Found by** a model that tested the clients.

**Symptom.** An ID of release 4 paid again with another amount if a node that had joined by a snapshot was listed before one with every block.

**Cause.** The search counted as complete once it reached the first height of one index.

**Fix.** Both SDKs request the lower heights from the other nodes. If none has them, a later payment asks again after 30 s.

**Cost.** If every node has pruned, an account with under 800 entries costs one refused request for each node, in each command and every 30 s in an SDK client.

**Test.** `TestSearchReachesTheOnlyIndexWithThePayment` and "a search continues below a short index" fail without the fix. The original script passes.

**What remains.** From reading the code: the first request to a node covers 256 heights, so a node that has fewer of the missing heights refuses it and is not searched.
