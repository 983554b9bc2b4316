# A cancel of a recreated file succeeded and left its ID open

**Found by** a model that tested the clients.

**Symptom.** `cancel --transaction` of a file of release 4 advised creating the file again and canceling that. This second cancel exited with 0, and the same ID then paid with reordered legs.

**Cause.** A file that is created while only the old key is canceled gets that key, so that it cannot pay. Its nonce said that it had the key of its ID.

**Fix.** Such a file has another nonce prefix. Its cancel exits with 1, and names the command that closes the ID.

**Rejected.** With the key of its ID, the new file could be canceled completely, but an earlier build could also submit it and pay an ID that release 4 had canceled.

**Cost.** The procedure has a third step.

**Test.** `TestCancelsAndConflictsBesideRelease4AreTrue/recreated_file` fails without the fix. The original script passes.
