# Transaction files of the published release 5 were refused

**Found by** a model that tested the clients.

**Symptom.** `transaction sign` and `submit` refused a keyed file of the first build of release 5, even a fully signed one.

**Cause.** The [check for files of release 4](release-4-transaction-files.md) looks for a nonce prefix that this build did not write either.

**Fix.** Both commands take the `--payment-id` or `--idempotency-key` that created the file, and accept the file if it has that key. Release 4's key never equals the current key of an ID, so its files are still refused.

**Cost.** Such a file needs the flag. Both releases write the same fields, a random nonce and a key that is a hash, so the file alone cannot tell them apart. Accepting both would restore the double payment.

**Tests.** `TestDraftOfThePublishedRelease5CanBeSigned` and `TestReleases4And5PayOnce`.
