# One missing link defeated the pause of payments

**Found by** a model that tested the core.

**Symptom.** Two of four validators had only their reserve. A third lacked the link to one of them, kept admitting payments, and filled both disks in 7 s.

**Cause.** A validator counted only the low disks that it heard of directly, and ignored the pauses that other validators reported.

**Fix.** A validator considers such a report if the low validators and those without a link exceed a third of the power. It pauses once validators with more than a third of the power observe the shortage. The first version let [one report confirm itself](one-report-paused-all.md).

**What was rejected.** Believing any single report would let one faulty validator pause both ends of every missing link.

**Cost.** If no validator has links to enough of the low ones, none observes the shortage.

**Test.** `TestPaymentsPauseDespiteMissingLinks` and `TestOneValidatorCannotPausePaymentsOverAMissingLink`. `TestPaymentsPauseAlthoughNoValidatorObservesEnoughLowDisks` is expected to fail.
