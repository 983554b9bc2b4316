# Receipt lookups were free while pending, and delayed payments once answered

**Found by** a model that tested the API.

**Symptom.** Polling 10,000 uncommitted IDs with `timeout_ms` 1 took 1.8 of a node's two cores. Looking up committed IDs made the same client's payments take 3 s instead of 1 s.

**Cause.** Only entries that were answered at once were charged, and they went to the debt that submissions wait for. So did heartbeats, old blocks that a lookup loaded, and the request bytes of all reads.

**Fix.** Each awaited ID costs 2 µs. Lookups and heartbeats have their own debts, and a stream admits IDs in their own queue. The polls now take 0.7 cores, and the payments 1.0 s. A limited token's `GetState`, which derives every key of its accounts and was charged only afterwards, now holds a slot like a page.

**Limit.** A client's lookups and submissions still share its memory budget, so very many awaited IDs can get its large batches refused as `overloaded`. A stream that exceeds that budget pauses as a whole.

**Tests.** `TestPollOfUncommittedIDsIsChargedForEachID`, `TestCallsThatCannotSubmitAddNothingToTheDebtOfSubmissions`, `TestTransactionsOfAStreamDoNotWaitForItsEarlierIDs`.
