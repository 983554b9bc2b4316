# A restart forgot the confirmed clock

**Found by** a model that tested consensus, on separate processes.

**Symptom.** With three of four validators online, one restarted, and its clock stepped by an hour before the next commit, or while it was stopped. Only empty blocks committed.

**Cause.** Less than a quorum overrules a wall clock only if the [confirmed time](minority-clocks-set-block-time.md) agrees, and that time was lost with the process.

**Fix.** `CLOCK_MONOTONIC` continues between the processes of one boot. A node stores the confirmed time of the boot and the kernel's boot ID in `data/confirmed_clock`, and the next process of that boot continues from it. Only a commit confirms a time, as before, so a restarted validator accepts exactly the times that it would have accepted without the restart.

**Rejected.** Confirming the clock at the start if it agrees with the time of the head. That covers only restarts of under 5 s. And machines without a hardware clock boot with the time of their shutdown, which would confirm a wrong time after an outage.

**Cost.** One write without an fsync for each boot, and for each second by which the confirmed time moves.

**Tests.** `TestTransactionsSettleIfAClockStepsBeforeTheFirstCommit` and `TestTransactionsSettleIfANeededValidatorStartsWithAWrongClock` each had 13 empty blocks without the fix. On real processes, the original case now settles a payment in 0.7 s. `TestCorrectedClockAcceptsNoBlockWithItsFormerTime` passes unchanged.

**What remains.** A reboot restarts the monotonic clock, so the wall clock is the only local evidence. A validator that boots with a wrong one sees what a correct validator sees beside two wrong clocks. `TestTransactionsSettleIfANeededValidatorBootsWithAWrongClock` is expected to fail.
