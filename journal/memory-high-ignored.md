# The memory budget ignored `memory.high`

**Found by** a model that read the memory budget.

**Symptom.** Under systemd's `MemoryHigh`, a node sized its heap for the whole machine. The kernel throttles a process above that limit, so the node would stall before it refused payments. This follows from the code, and was not run in a real cgroup.

**Cause.** The library that finds the cgroup's limit reads only `memory.max`.

**Fix.** The limit includes the `memory.high` of the cgroup and its ancestors under `/sys/fs/cgroup`.

**Cost.** A node with `memory.high` refuses payments earlier.

**Not done.** The heap budget is still at least 512 MiB, because a lower one would refuse a node's usual load. `TestHeapBudgetFitsASmallMemoryLimit` is expected to fail.

**Test.** `TestLimitIncludesMemoryHighOfTheCgroupAndItsAncestors`.
