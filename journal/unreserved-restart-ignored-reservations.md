# can-restart ignored reservations if it could not reserve

**Found by** a model that tested the fixes of the operator's commands.

**Symptom.** Two of seven operators held reservations. A third asked with `--wait` and a follower's home, and was told yes. The three stops halted the chain.

**Cause.** The command required the voting key before it searched for reservations.

**Fix.** It searches first, also without a home or a key.

**Cost.** Such a command reads 30 s of blocks.

**Test.** `TestOperatorWithoutAVotingKeyRespectsReservations` fails without the fix.
