# An overloaded proposer kept its block size after missing its round

**Found by** a model that tested excess load.

**Symptom.** At ten times the capacity on an exact quorum, block gaps reached 6.6 s in the simulator, and few payments settled.

**Cause.** Only a round with a proposal or a running execution lowered a block limit. These rounds ended before the proposer had sent an outline.

**Fix.** A proposer whose round ends before its proposal limits its next block to 1/24 of what it had streamed, and at least 500 units. That is the existing limit after slow voters, and it ends when any proposer's block commits. Other validators lower nothing, so a faulty proposer cannot shrink their blocks this way.

**Cost.** A proposer that merely stalled can propose one small block.

**Test.** `TestExcessLoadOnAnExactQuorumKeepsTheGapBound`.

| Seeds 0 to 5, first minute | Before | After |
|---|---|---|
| Longest gap | 4.6 to 6.6 s, four above 5 s | 3.8 to 4.2 s |
| Settled transactions | 8 to 7,754 | 12,510 to 16,746 |
| Empty leaderless blocks | 10 to 12 | 5 to 9 |

**What remains.** Heights still fail under that load, and receipts wait for the backlog. Earlier releases do not shrink their blocks. The fix has not run under excess load on real processes.

**Attempts.** On three rates of seed 0, a minimum of 125 units settled 5,635 to 12,044 transactions instead of 14,374 to 16,746. Doubling the limit with each commit instead of ending it gained nothing at 500 units.
