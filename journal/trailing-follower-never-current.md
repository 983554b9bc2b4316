# A follower was never current if its round trip spanned two blocks

**Found by** a model that tested the core.

**Symptom.** With blocks of 100 ms and a round trip of 300 ms, a follower ran 0.5 s behind its seed, stayed in `catching_up`, and answered none of 200 reads.

**Cause.** A node requests a block after its announcement, so it trails by one round trip. Any gap of two blocks counted as catching up, however short they were.

**Fix.** A follower whose lease is valid stays current while the gap is less than 2 s of blocks. Nothing changes at the default interval of 1 s.

**Cost.** With short blocks, a follower's answer can be up to 2 s behind a height that it knows of, which is within the promised age. A node whose round trip exceeds that, and a validator whose round trip spans two blocks, are still never current.

**Test.** `TestFollowerWithALeaseMayTrailByAFewShortBlocks` fails without the fix. `TestValidatorThatTrailsByOneRoundTripIsCurrent` and `TestFollowerThatTrailsByTwoBlocksAndTwoSecondsIsCurrent` are expected to fail.
