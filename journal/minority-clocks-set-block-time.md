# Wrong clocks on less than a quorum committed a wrong block time

**Found by** a model that compared the promises with those of the first build of release 5.

**Symptom.** With three of four validators online and two clocks an hour ahead, the simulator committed a block time an hour ahead, which expires transactions early.

**Cause.** The [fix for a needed validator's wrong clock](wrong-clock-empty-blocks.md) let less than a quorum overrule a correct clock.

**Fix.** A validator remembers its wall clock at the last commit whose time agreed with it within 5 s, and continues that time on the monotonic clock. Less than a quorum overrules the wall clock only if this confirmed time agrees. On a clock that has not stepped, the two times are equal. A wrong block time thus again needs faults or wrong clocks on more than two thirds of the power.

**Cost.** Only empty blocks commit while a needed validator has had its wrong clock since its start, or has drifted to it. No safe rule avoids that. The validator sees two peers that agree with each other and not with it, exactly as a correct one does after an outage beside two wrong clocks. The simulator's check of settlement excuses a process whose clock is wrong from its first heights.

**What failed.** A model that tested the fix stepped a clock between a restart and the next commit, and payments stopped. Confirming the clock at the start fixed that, and was undone: the same model then showed that a clock that is corrected after the start accepts its former time (`TestCorrectedClockAcceptsNoBlockWithItsFormerTime`). A validator cannot tell the two steps apart. A later change [keeps the confirmed time across restarts](restart-forgot-confirmed-clock.md).

**Tests.** `TestWrongClocksOfHalfThePowerCommitNoWrongBlockTime` fails without the fix. `TestTransactionsSettleWhileANeededValidatorHasAWrongClock` passes unchanged. `TestTransactionsSettleIfANeededValidatorBootsWithAWrongClock` is expected to fail.
