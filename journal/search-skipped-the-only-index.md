# The search for a payment of release 4 skipped the only indexed node

**Found by** a model that tested the clients.

**Symptom.** An ID of release 4 paid again with another amount, in the first `PayOnce` after the indexed node had restarted, or if that node had a round trip of 700 ms. A node without an index was listed too.

**Cause.** To [bound its cost](statement-search-cost.md), the search omitted unhealthy nodes and left a silent one after 500 ms, also if no other node had an index.

**Fix.** If the healthy nodes do not complete the search, both SDKs request one entry from all skipped nodes at once, and search those that answer within 1.5 s. A node that fails slowly, or reports that it has no index, is omitted from that step for 30 s. A refused connection excludes no node. The search for a co-signer's shared account uses the same code.

**Cost.** If no healthy node completes the search, a paused node delays each command by up to 1.5 s, and an SDK client once in 30 s. With one of four validators paused and no index, `transfer --payment-id` took 4.0 s instead of 3.0 s. With that validator killed, it took 2.0 s as before.

A distant index is read page by page, without a time limit, because paying after one would allow the double payment again. With the only index at a round trip of 700 ms and recipients with 900 entries, `transfer --payment-id` without `--from` took 40.5 s instead of 1.9 s, and a file of 8 rows 179 s instead of 2.0 s. `--from` omits the search of the recipients. An SDK client's [first calls can time out](distant-index-failed-go-payments.md).

**Test.** `TestSearchReachesTheOnlyIndexWithThePayment` and "a search returns to the only index after a failure" fail without the fix. `TestSilentEndpointsDelayOneSearchInARetryInterval` and "a silent endpoint is probed once in 30 s" bound the cost. Both original scripts pass.

**What remains.** An index that is down, or needs over 1.5 s, is not searched. The client cannot tell it from a dead node without an index, and failing closed would stop all payments with an ID while any listed node is down. `TestSearchWaitsForASlowIndex` is expected to fail.
