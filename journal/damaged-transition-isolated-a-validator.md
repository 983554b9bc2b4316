# A damaged transition file isolated a recovering validator

**Found by** a model that tested the core.

**Symptom.** A founder added four validators and left. One of them started with a damaged block file and a damaged oldest transition file. It refused the other three as peers, so it repaired neither.

**Cause.** A recovering node admitted only the set before the damaged transition. [Offers of transitions](validator-knows-no-current-key.md) failed on the same file.

**Fix.** It also admits the set of the last transition whose file or block is readable, until the verified transitions reach it. Everything that those peers send is still verified from genesis.

**Cost.** None measured. If the last transition's file and block are both unreadable, and no member of the previous set runs, the node still needs `nerova peer add`. That is from reading the code.

**Test.** `TestSynchronizerAdmitsTheLastSetDespiteADamagedTransition`. On real processes, the validator now votes again in the original case, and with a deleted state instead of the damaged block file.
