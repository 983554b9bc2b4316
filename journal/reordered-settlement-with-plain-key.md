# A settlement with a plain key paid again with reordered legs

**Found by** the model that listed the known bugs, in [the journal](payment-ids.md#settlements).

**Symptom.** The same `--idempotency-key` paid a settlement twice if another payer's leg came first. That payer's cancel of the key also stopped nothing.

**Cause.** The frozen rules give the key to the first leg's payer.

**Fix.** `transaction create settlement` reads the key's status for every payer, and puts one who has consumed or canceled it first. The new file then cannot succeed.

**Still open.** Two files that exist before either is submitted both pay, and another payer's cancel does not stop an existing file. The same holds for settlements that a program signs itself. Only a rule that closes the key for every payer prevents that, which needs a new protocol version. A fixed order of the legs would move the key of a pending settlement of an earlier build to another account. A payment ID has no such gap.

**Cost.** One read for each payer.

**Test.** `TestReorderedSettlementWithAPlainKeyPaysOnce`, whose second case is expected to fail.
