# A transaction file of release 4 paid an ID again

**Found by** a model that tested payments.

**Symptom.** Release 5 paid an ID, and then signed and submitted release 4's unsigned file for the same ID.

**Cause.** The file has the old key and no ID, and both releases write the same format.

**Fix.** New files have a fixed prefix in their nonce. Without it, `transaction sign` refuses a payment whose key has index 0, and so does `transaction submit` while that key is open. A new field or format would have excluded signers who still have release 4.

**Cost.** Such a file must be created again, also if it has a plain key with index 0.

**Test.** `TestReleases4And5PayOnce/old_draft`, which repeats the original case with both binaries.

**Still open.** A model that tested the clients found that the files of the published release 5 are refused too. Both releases write the same fields, a random nonce and a key that is a hash, so nothing in a file tells them apart. Accepting both would restore the double payment, which is worse. The error and the manual now say that the creator needs the current build. `TestDraftOfThePublishedRelease5CanBeSigned` is expected to fail.
