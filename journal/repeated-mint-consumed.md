# A repeated mint read as consumed under a limited token

**Found by** a model, as a lead that the test below confirmed.

**Symptom.** With a token limited to accounts, a repeated mint exited with 6 and `consumed` instead of `paid`.

**Cause.** Such a token cannot read blocks, and the client looked for the mint in its issuer's statement, which does not list it.

**Fix.** With `selects_mints`, `GetStatement` reads the blocks of its range and returns the mints that the account issued. Both SDKs ask for them, at the one height that the key's status names, if the statement lacks the key. The token could already read those receipts by their IDs. Nodes of earlier builds lack the field, so the clients then read the recipient's statement or ask another node.

**What failed on the way.** The first fix read only the recipient's statement, which the token need not cover. Indexing a mint under its issuer was rejected: existing tables lack those entries, and after a rollback the node would return them to clients that reject the page.

**Cost.** One more request, and the read of one block, which is charged to the client.

**Test.** `TestRepeatedMintIsPaidUnderALimitedToken`; in TypeScript, "a repeated mint is paid under a limited token".
