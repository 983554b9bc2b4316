# An early `transaction submit` reported an unknown outcome

**Found by** a model that tested the clients.

**Symptom.** Before a file's validity window, the command exited with 5 and said that the transaction may be committed. It named neither the time nor `--wait`.

**Cause.** It expected `expiry_too_far` as a final refusal, and the SDK returns it as inconclusive.

**Fix.** The command reads the code of either kind, and exits with 1. Release 4's exit code 3 now means that a transaction never executes, which this one still can.

**Test.** `TestReleases4And5PayOnce/early_draft`.
