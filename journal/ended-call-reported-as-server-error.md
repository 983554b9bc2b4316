# A call that ended before its handler got HTTP status 500

**Found by** `FuzzRequest`, which failed once in CI.

**Symptom.** The test gives each request 5 ms. When they had passed before the handler started, the reply had status 500 and the code `unknown`.

**Cause.** Connect gives a context's error its code only if a handler returns it. The wait for a client's CPU share comes before the handler, and wrote the bare error.

**Fix.** `convertError`, which every path uses, assigns `deadline_exceeded` or `canceled` itself. `FuzzRequest` is unchanged.

**Cost.** None.

**Test.** `TestCallThatEndsBeforeItsHandlerIsNoServerError` calls every unary method with a context that has already ended, so it needs no timing.
