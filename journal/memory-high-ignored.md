# The memory budget ignored `memory.high`

**Found by** a model that read the memory budget.

**Symptom.** Under systemd's `MemoryHigh`, a node sized its heap for the whole machine. The kernel throttles a process above that limit, so the node would stall before it refused payments. This follows from the code, and was not run in a real cgroup.

**Cause.** The library that finds the cgroup's limit reads only `memory.max`.

**Fix.** The limit includes the `memory.high` of the cgroup and its ancestors under `/sys/fs/cgroup`.

**Cost.** A node with `memory.high` refuses payments earlier.

**Small limits.** The heap's budget was also at least 512 MiB, so under a lower limit the kernel would end a node before it refused payments. That minimum now applies only as far as the limit has room for it. Limits from 736 MiB are unaffected. This was not run in a real cgroup either.

**What remains.** The state's caches are sized by the state, not by the limit, so a large state can still exceed a small limit.

**Tests.** `TestLimitIncludesMemoryHighOfTheCgroupAndItsAncestors` and `TestHeapBudgetFitsASmallMemoryLimit`.
