# A distant statement index made every Go payment time out

**Found by** a model that tested the clients.

**Symptom.** The only indexed node had a round trip of 700 ms, and the account had 900 entries. Every `PayOnce` with a deadline of 15 s timed out, with an error that named the signers. Nothing was paid.

**Cause.** Since the search [reaches a distant index](search-skipped-the-only-index.md), it can outlast a call. The end of the call's context discarded the search's progress, and the payment continued as if the search had found nothing, until signing noticed the context.

**Fix.** The read runs under the client's context, as in TypeScript, so a repetition uses its result and `Close` ends it. An interrupted search is an error that names the lookup, in `PayOnce`, `CancelPayment`, `PreparePayment`, `PrepareCancel`, payment files and the commands.

**Cost.** A read continues after its call has ended. The first calls of a client can still time out. The search of recipients stays sequential, because concurrent reads over a slow link could time out and miss a payment.

**Test.** `TestSearchOutlivesItsCallAndEndsWithTheClient` fails without the fix. The checks in the commands and payment files have no test. In the original script, the first call timed out, the second paid after 6.5 s, and the others took 0.5 s.

**What failed.** A model that tested this fix paused the index between two calls. The read that had outlived the first call excluded it, and the repetition paid an ID of release 4 again. Such a read now ends the exclusion of a node that has answered its probe (`TestFailureAfterAnInterruptedCallExcludesNoIndex`). Ending every exclusion failed too: another model found that calls with a deadline of 1.5 s then never paid beside a paused node.
