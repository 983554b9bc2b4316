# An offline cancel succeeded for a paid ID

**Found by** a model that tested the clients.

**Symptom.** A cancel file that was created from a file of release 4 exited with 0, although the ID was paid under its current key.

**Cause.** Only the online cancel checked which release derived the key.

**Fix.** `transaction create cancel` makes the same check, and records the result in the nonce. `transaction submit` then exits with 1 after the cancel, and advises creating the file again.

**What failed.** It first advised `cancel --payment-id` with one leg. A model that tested the fix showed that this misses a settlement that release 4 has paid.

**Cost.** That also applies to a file of the first build of release 5, which looks the same.

**Test.** `TestCancelsAndConflictsBesideRelease4AreTrue/offline_cancel` fails without the fix. The original script passes.
