# `transaction submit` paid although a related key was closed

**Found by** a model that tested the clients.

**Symptom.** A file paid an ID that release 4 had paid or canceled since its creation. A settlement file of an earlier build paid a plain key that another payer had consumed.

**Cause.** `submit` read release 4's key only after the payment, and recognized a plain key of index 0 only by a nonce that earlier builds do not write.

**Fix.** It reads the old key first, and `--idempotency-key` also selects the check of the other payers.

**Cost.** Two reads before the submission.

**Test.** `TestSettlementFilesOfSeveralBuildsPayOnce`.
