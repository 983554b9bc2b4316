# A proxy's HTTP 404 made a payment ID read as refused

**Found by** a model that tested the clients, by reading.

**Symptom.** If the lookup of a key got HTTP 404, both SDKs returned a final `feature_not_active` and the commands exited with 3, although the ID could be paid. After any other failed lookup, `cancel --payment-id` exited with 1.

**Cause.** The clients took a missing call for proof that protocol version 4 is not active. The cancel did not mark its error as an unknown outcome.

**Fix.** The refusal is inconclusive, and both commands exit with 5.

**Cost.** A network of releases 1 to 3 gives that answer too, as it does for any other inactive feature.

**Test.** `TestProxyThatLacksTheKeyLookupLeavesTheOutcomeUnknown` and "a missing key lookup leaves the outcome of a payment ID unknown" fail without the fix.
