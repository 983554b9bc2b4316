# `burn-frozen` took the oldest approved amount

**Found by** the model that listed the known bugs, by reading.

**Symptom.** If a second proposal corrected the amount of a first one that was still open, the command burned the first amount.

**Cause.** It returned the first approved proposal for the balance.

**Fix.** It refuses differing amounts, and lists their proposals. `--proposal` selects one, because two burns can both be intended.

**Test.** `TestBurnOfOneOfTwoAmountsNeedsItsProposal`.
