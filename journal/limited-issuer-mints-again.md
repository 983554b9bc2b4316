# An issuer with a limited token mints an ID of release 4 again

**Found by** a model that tested the fixes of the clients.

**Symptom.** A mint of release 4 was repeated with a corrected reference, and paid again although the node had the index.

**Cause.** Only the recipient's statement shows a mint, and the token excludes it.

**Fix.** None was tried. Failing on that denial would stop every mint with a payment ID under such a token, and listing mints in the issuer's statement needs a new index.

**Cost.** None.

**Test.** `TestLimitedIssuerFindsACorrectedMintOfRelease4` is expected to fail.
