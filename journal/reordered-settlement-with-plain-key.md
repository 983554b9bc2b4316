# A settlement with a plain key paid again with reordered legs

**Found by** the model that listed the known bugs, in [the journal](payment-ids.md#settlements).

**Symptom.** The same `--idempotency-key` paid a settlement twice if another payer's leg came first. That payer's cancel of the key also stopped nothing.

**Cause.** The frozen rules give the key to the first leg's payer.

**Fix.** `transaction create settlement` reads the key's status for every payer, and puts one who has consumed or canceled it first. The new file then cannot succeed. `transaction submit` reads them again, and submits nothing if only another payer has closed the key. It must not do that for a payment ID, which two payers may both use for unrelated payments, so one bit of a new file's nonce marks a plain key.

**What no client can do under rules 1 to 5.** Two files still both pay if they are submitted at once or by a program, as do settlements that a program signs itself. Execution reads one key, that of the first leg's payer. Two signed settlements with different first payers therefore share no key, and whoever holds their bytes can submit both. The only remedy is that they never both get signed, so the first payer would have to be independent of the order. But the released builds take the payer that the user lists first. Any fixed choice differs from theirs for some order, and the same unchanged file of legs would then pay twice across two builds, which is the documented safe use. A rule that closes the key for every payer needs a new protocol version. A payment ID has no such gap.

Cancels of the key by the other payers do not close the gap either. A program that submits only the settlement's bytes sends none. After the payment, they come too late for a simultaneous copy. Before it, two copies cancel each other, and after a failed payment a released build reads the reordered copy as `key_canceled` while the first can still pay, which [has caused double payments](open-id-reported-canceled.md).

**Cost.** One read for each payer, at the creation and at the submission.

**Tests.** `TestReorderedSettlementWithAPlainKeyPaysOnce`, whose last case is expected to fail, and `TestSettlementIgnoresAnEqualPaymentIDOfAnotherPayer`.
