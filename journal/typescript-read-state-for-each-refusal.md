# TypeScript lost the refusals of a large batch to its timeout

**Found by** a model that ran the tests with little CPU time.

**Symptom.** "a batch that times out is sent again in small requests" took 11 to 28 s of its 30 s, and once ended with an unknown outcome instead of `feature_not_active`.

**Cause.** The client read the same state key once for each of the 600 refusals, in sequence and within the timeout of one attempt.

**Fix.** The refusals of one response share one read of each key.

**Cost.** None. Refusals that need different keys are still proven in sequence.

**Test.** "the refusals of one response share their state reads" fails without the fix.
