# A transaction file of release 4 reported a paid ID as canceled

**Found by** a model that tested the clients.

**Symptom.** After release 5 had paid an ID, `transaction submit` of release 4's file for it answered `key_canceled`, and `cancel --transaction` exited with 0.

**Cause.** The file has only the old key, which is also canceled after a payment under the ID's key.

**Fix.** `transaction submit` accepts such a file only if its key is consumed. `cancel --transaction` still stops the file, but exits with 1 and asks for a cancel of a new file, which has the ID's key.

**Cost.** The same applies to a file of an earlier build whose plain key has index 0.

**Test.** `TestReleases4And5PayOnce/draft_of_a_paid_id`.
