# A transaction file of release 4 paid an ID again

**Found by** a model that tested payments.

**Symptom.** Release 5 paid an ID, and then signed and submitted release 4's unsigned file for the same ID.

**Cause.** The file has the old key and no ID, and both releases write the same format.

**Fix.** New files have a fixed prefix in their nonce. Without it, `transaction sign` refuses a payment whose key has index 0, and so does `transaction submit` while that key is open. A new field or format would have excluded signers who still have release 4.

**Cost.** Such a file must be created again.

**Test.** `TestReleases4And5PayOnce/old_draft`, which repeats the original case with both binaries.

**Regression.** The check also [refused the files of the published release 5](published-release-5-draft-refused.md).
