# A few clients together left no memory or connection for the others

**Found by** a model that read [the budgets' journal](client-budgets.md).

**Symptom.** In a unit test with 16,384 connections, the sixth greedy client got 12. Each further one gets a quarter of that.

**Cause.** A client may hold three quarters of what the others leave, and nothing takes it back.

**Fix.** A sixteenth of each budget is a reserve, in equal parts for the client names that the node has loaded. With more than 256 names a part stays at 1/256, which still holds a few calls, so 256 greedy clients are needed to exhaust it.

**Cost.** Beyond their parts, all clients together can hold 15/16 of a budget. One or two clients get what they got before.

**Test.** `TestEveryClientFindsCapacityAfterManyGreedyOnes`.
