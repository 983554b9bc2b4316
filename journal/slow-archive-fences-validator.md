# A slow archive could fence a needed validator

**Found by** a model that tested consensus, by reading the code. A unit test shows it; it was not run on real processes.

**Symptom.** If most peers have pruned a validator's next block, and an archive needs over 5 s to send it, the validator loads a snapshot. That fences it, so a network that was waiting for it then waits for the operators.

**Cause.** Only the choice of a faster snapshot checked whether the network is stalled.

**Fix.** While the network is stalled and any peer claims the block, the node waits five minutes for it.

**Cost.** During a halt, a peer that claims pruned blocks falsely delays a snapshot by that time.

**Test.** `TestSlowArchiveDoesNotFenceAValidatorForWhichTheNetworkWaits`.
