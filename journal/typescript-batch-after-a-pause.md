# One pause left a TypeScript batch without outcomes

**Found by** a model that tested recent fixes of the clients.

**Symptom.** After the node paused for 6 s, about 1,800 of 10,000 outcomes were unknown at a `timeoutMs` of 20,000.

**Cause.** Any timeout [split the batch](typescript-batch-on-a-slow-link.md) into 20 sequential requests.

**Fix.** A response within a third of the attempt's timeout, and at most 2 s, starts two requests instead of one. The concurrency thus doubles until the link is the limit.

**Test.** "a fast response makes the small requests of a batch concurrent".
