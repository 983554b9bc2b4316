# A report of a low disk outlasted its link

**Found by** a model that read the code. Another then showed it on real processes.

**Symptom.** Two of four validators were low on space, and a third lost its links to both. It still refused payments 45 s after both had space again, while the fourth paid.

**Cause.** A validator keeps the report of a disconnected peer, which may have exited with a full disk. Relays carry no storage status, so nothing replaced the report.

**What failed.** In 1e2644d7, such an observation counted only like another validator's. A model that tested this showed a validator that paid while 40% of the power was low, and one that adopted a pause which its peer had discarded. We undid it. Forgetting the report was rejected: payments would fill the disks that the quorum needs while a full validator is down.

**Test.** `TestPauseEndsAlthoughHalfOfThePowerMissedARecovery` is expected to fail.
