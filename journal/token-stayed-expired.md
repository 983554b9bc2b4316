# A token stayed expired after the node's clock was corrected

**Found by** a model that tested the clients.

**Symptom.** A node's wall clock passed a token's expiry for a few seconds. Until a restart, calls with that token failed with an expiry that lay in the future.

**Cause.** A reload canceled the context that ends the token's calls, and nothing replaced that context.

**Fix.** A reload replaces a canceled credential whose token is not expired. It costs nothing.

**Test.** `TestTokenIsValidAgainAfterTheClockIsCorrected`.
