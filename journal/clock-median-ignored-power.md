# Wrong clocks on 3% of the power stopped all payments

**Found by** a model that tested consensus, on separate processes.

**Symptom.** Of six validators with powers 30, 30, 30, 1, 1 and 1, the small ones had clocks 30 s ahead. Only empty blocks committed, and the status blamed the correct machines.

**Cause.** A validator stops proposing if its clock is far from the median. That median counted validators, while the check of a block's time counts power. So the correct validators did not propose, and rejected the blocks of the others.

**Fix.** A validator weights the median by power. A follower has no power, and still counts each peer and itself once.

**Cost.** None measured; the median is computed once in each round.

**Test.** `TestClockSkewIsWeightedByPower`.
