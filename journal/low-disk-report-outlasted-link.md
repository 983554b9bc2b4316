# A report of a low disk outlasted its link

**Found by** a model that read the code. Another then showed it on real processes.

**Symptom.** Two of four validators were low on space, and a third lost its links to both. It still refused payments 45 s after both had space again, while the fourth paid.

**Cause.** A validator keeps the report of a disconnected peer, which may have exited with a full disk. Relays carry no storage status, so nothing replaced the report.

**Fix.** A validator whose observation depends on such a report still announces it, but counts it like that of any other validator. It pauses only if the observers exceed a third of the power, or include all validators with a link to it. Otherwise the others admit payments anyway. The original case now pays.

Forgetting the report, at once or after a timeout, was rejected: payments would then fill the disks that the quorum still needs while a full validator is down.

**Cost.** A pause that depends on a disconnected validator can begin a second later. If over a third of the power holds outdated reports, the pause lasts until their links return or they restart. So does that of a validator whose only links are to such holders. Ending those needs a message that relays a recovery.

**Test.** `TestPauseEndsAtAValidatorThatLostItsLinksToTheLowOnes` fails without the fix. `TestPauseEndsAlthoughHalfOfThePowerMissedARecovery` is expected to fail.
