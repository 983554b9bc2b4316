# Wrong clocks on 3% of the power stopped all payments

**Found by** a model that tested consensus, on separate processes.

**Symptom.** Of six validators with powers 30, 30, 30, 1, 1 and 1, the small ones had clocks 30 s ahead. Only empty blocks committed, and the status blamed the correct machines.

**Cause.** A validator stops proposing if its clock is far from the median. That median counted validators, while the check of a block's time counts power. So the correct validators did not propose, and rejected the blocks of the others.

**Fix.** A validator weights the median by power. A follower has no power, and still counts each peer and itself once.

**What failed.** The first fix used only the weighted median. A second model then set the clock of a release 4 validator with half of the power 7 s ahead. That validator deferred to the three others by count, they deferred to it by power, and nobody proposed. So within 10 s of the weighted median, the nearer of the two medians counts.

**Cost.** None measured; the medians are computed once in each round.

**Test.** `TestClockSkewIsWeightedByPower` and `TestAcceptableClockOfMostValidatorsIsNotSkewed`.
