# `transaction submit` failed without a proven read of the state

**Found by** a model that tested the clients.

**Symptom.** A file with a payment ID exited with 5 under a limited token without `--trust-node-state`. During a halt, a paid file did so too, although the node had its receipt. The first build of release 5 exited with 0 in both cases.

**Cause.** The [check of related keys](submit-ignored-closed-keys.md) made a proven key status a precondition of every submission.

**Fix.** If the node sends no proof, the command repeats the check with unproven values. Those can permit the submission, but a closed key is not reported without `--trust-node-state`. Skipping the check was rejected, because it would pay an ID of release 4 again. The cancel of the old key is then sent without a status, since its receipt proves one. If the check has no answer, the command looks for the file's own receipt for 5 s, and continues if there is one.

**Cost.** A node that is listed alone can pass the check with a false value. During a halt, the command takes 10 s and warns that it could not read the old key.

**Tests.** `TestResubmissionReturnsTheReceiptAlthoughKeysAreUnreadable` and `TestLimitedTokenServesOnlyItsAccountsAlsoAfterARollback`.
