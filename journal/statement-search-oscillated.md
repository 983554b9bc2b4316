# The search for a payment of release 4 missed the newest entry

**Found by** a model that tested the clients.

**Symptom.** An ID that release 4 had paid just after a file of 110 rows was paid again with a corrected reference, although it was the account's newest entry.

**Cause.** A page has the oldest entries of its range. The search shrank a full range and grew the next empty one, so it read the same rows four times and gave up.

**Fix.** The search keeps the unread ranges. It halves the rest of a full range, reads the newer half first, and reads no entry twice.

**Cost.** Up to 32 requests instead of 8, for the same 800 entries.

**Test.** `TestReleases4And5PayOnce/after_a_large_block`.
