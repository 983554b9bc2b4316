# An early `transaction submit` said that the transaction may be committed

**Found by** a model that tested the clients.

**Symptom.** Before the validity window, the command exited with 5, although only the ID had left the process. It named neither the start of the window nor `--wait`.

**Cause.** It expected a final refusal, but `expiry_too_far` is always inconclusive.

**Fix.** It reads the code of either kind of refusal.

**Test.** `TestEarlySubmissionNamesTheStartOfTheValidity`.
