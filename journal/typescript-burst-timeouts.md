# A burst of TypeScript payments timed out

**Found by** a model that tested the clients.

**Symptom.** One client with a limited token and default timeouts started 2,000 `payOnce` calls on four healthy nodes. Up to half ended in `OutcomeUnknownError`. The SDK of commit 7948301 completes them all.

**Cause.** The client is CPU-bound. A payment now reads the key of release 4 again and cancels it, and each read without a proof went to all three other nodes, although one confirmation suffices.

**Fix.** Partial. The client first asks only the node that confirmed the previous read. It asks the others when that node fails, disagrees, or has not answered after 500 ms or a tenth of `attemptTimeoutMs`, whichever is less. A read on four responsive nodes takes two requests instead of four.

**What remains.** In a burst, the client's own queue delays responses beyond 500 ms, so it asks the others anyway. Each row is one run on real processes, on a shared machine with 8 cores and a load average of 6 to 10.

| Calls | SDK | Reported as paid | Seconds | `GetKeyStatuses` and `GetState` requests |
|---|---|---|---|---|
| 2,000 at once | 7948301 | 2,000 | 46 | 14,858 |
| 2,000 at once | without the fix | 1,619 | 192 | 79,522 |
| 2,000 at once | with the fix | 2,000 | 183 | 71,516 |
| 400, 100 at a time | without the fix | 400 | 28 | 8,536 |
| 400, 100 at a time | with the fix | 400 | 28 | 6,820 |

The burst has almost no margin, so a program should limit itself to about 100 concurrent calls. A longer delay was rejected, because a silent node would use up the attempt. So was asking the nodes one by one, which costs 500 ms for each silent node in each read.

**Cost.** Reads that are in progress when the confirming node becomes silent take up to 500 ms longer. Later reads use another node. That they stayed at a distant one needed [its own fix](typescript-kept-distant-confirming-node.md).

**Test.** `clients/typescript/test/confirmation.test.ts`. Its test "expected failure: the latency of a burst adds no confirmation requests" shows what remains.
