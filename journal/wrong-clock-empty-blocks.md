# Only empty blocks committed if a needed validator's clock was wrong

**Found by** the simulator, whose check of settlement made an exception for it.

**Symptom.** With three of four validators online and one clock more than 10 s off, no payment settled.

**Cause.** A validator prevoted a new block only if its time was within 10 s of the local clock.

**Fix.** It also accepts a time within 10 s of the measured clocks of over a third of the power, if the connected validators that disagree have at most a third. With everybody online, a wrong time thus needs two thirds, as before. Offline power now counts toward those two thirds. No rule that fixes the bug can ask for more: of three online validators, two must overrule the third.

**Rejected.** The first fix asked only for most of the connected power, so 51% with one wrong time server overruled 49% with correct clocks. Following the prevotes of a third costs a message delay, and a subscriber of collectors sees few prevotes. Extrapolating the parent's time with the monotonic clock fails after a restart and after a leaderless block.

**Cost.** If two of three online validators have the same wrong clock, their time now commits, where only empty blocks did.

**Tests.** `TestTransactionsSettleWhileANeededValidatorHasAWrongClock` replaces `TestWrongClockInBareQuorumDoesNotRaiseTimeouts`, which required the empty blocks. `TestBlockTimeNeedsTheLocalClockOrMostOfTheConnectedPower` and `TestClocksOfOverOneThirdAreNotOverruled` cover the thresholds. The simulator's exception is gone.
