# The search for a payment of release 4 slowed every payment, and missed mints

**Found by** a model that tested the clients.

**Symptom.** On a node with a statement index, `PayOnce` fell behind at 150 calls a second. A paused node anywhere in the list added 4 s to each command. A mint of release 4 was repeated with a corrected reference.

**Cause.** Each payment read up to 800 entries again, and waited for the full timeout of each node. A mint is only in its recipient's statement.

**Fix.** A client keeps the recent payments of up to 64 accounts, and reads only newer heights, once for all waiting calls. It leaves a silent node as other reads do. For a mint it reads the recipient's statement.

**Cost.** If the silent node was the only one with an index, the search was skipped, until a [later fix](search-skipped-the-only-index.md). A mint with a corrected recipient is not found.

**Test.** `TestReleases4And5PayOnce/corrected_mint`, and `TestPaymentsShareOneReadOfAStatement`.
