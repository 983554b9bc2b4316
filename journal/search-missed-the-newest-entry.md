# The search for a payment of release 4 missed an account's newest entry

**Found by** a model that tested the clients.

**Symptom.** Release 4 had paid a file of 900 rows, and then one ID. Tens of thousands of blocks later, that ID paid again with another amount, although it was the account's newest entry.

**Cause.** A page has the oldest entries of its range, so the search halves the range until it reaches the newest. Each halving read 50 more rows of the file, and 16 of them exhausted the limits of 800 entries and 32 pages.

**Fix.** In both SDKs, a page counts toward the 800 entries only once all later heights are read. The limit on pages is 96, and the client keeps the newest of the entries that it has read.

**Cost.** The first search of an account with over 800 entries reads up to three times as many pages.

**Test.** `TestSearchFindsTheNewestEntryAfterALargeOldFile` and "a search finds the newest entry after a large old file" fail without the fix. The original script passes: it found the ID through height 90,000, and had lost it by 40,000 before.

**What remains.** From reading the code: a block is read from its start, so if the limit falls within a block, the search covers its oldest entries.

A burst of newer payments also evicts those of release 4 from a client's cache. No fix was tried: a key does not show which release derived it, so the cache would have to keep every payment, and a new client would still read only the recent entries. `TestBurstEvictsNoPaymentOfRelease4` is expected to fail.
