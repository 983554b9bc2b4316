# Only empty blocks committed if a needed validator's clock was wrong

**Found by** the simulator, whose check of settlement made an exception for it.

**Symptom.** With three of four validators online and one clock more than 10 s off, no payment settled.

**Cause.** A validator prevoted a new block only if its time was within 10 s of the local clock.

**Fix.** It also accepts a time within 10 s of the measured clocks of over a third of the power, if the connected validators that disagree have at most a third. That alone [was unsafe](minority-clocks-set-block-time.md), so its own clock from before the step must agree too.

**Rejected.** The first fix asked only for most of the connected power, so 51% with one wrong time server overruled 49% with correct clocks. Following the prevotes of a third costs a message delay, and a subscriber of collectors sees few prevotes. Extrapolating the parent's time with the monotonic clock fails after a restart and after a leaderless block.

**Cost.** None, but the bug remains for a validator that starts with a wrong clock.

**Tests.** `TestTransactionsSettleWhileANeededValidatorHasAWrongClock` replaces `TestWrongClockInBareQuorumDoesNotRaiseTimeouts`, which required the empty blocks. `TestBlockTimeNeedsTheLocalClockOrMostOfTheConnectedPower` and `TestClocksOfOverOneThirdAreNotOverruled` cover the thresholds.
