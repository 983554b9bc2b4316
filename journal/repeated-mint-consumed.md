# A repeated mint read as consumed under a limited token

**Found by** a model, as a lead that the test below confirmed.

**Symptom.** With a token limited to accounts, a repeated mint exited with 6 and `consumed` instead of `paid`.

**Cause.** Such a token cannot read blocks, and the client looked for the mint in its issuer's statement, which does not list it.

**Fix.** The Go client also reads the recipient's statement.

**Still open.** A token that does not cover the recipient may read neither, so nodes would have to index a mint under its issuer. TypeScript reads only the issuer's statement.

**Test.** `TestRepeatedMintIsPaidUnderALimitedToken`, whose second case is expected to fail.
