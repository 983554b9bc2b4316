# A limited token could not cancel a settlement that it owned

**Found by** a model that tested the clients.

**Symptom.** `CancelPayment` and `cancelPayment` sent nothing and reported an unknown outcome if the token covered only the owner of the ID, and another payer's leg came first.

**Cause.** Release 4's key belongs to the first leg's payer, and both SDKs required its status before and after the cancel.

**Fix.** A cancel tolerates a denial of another payer's key. The search for payments of release 4 accepts a settlement of any of the payers from each statement, so the owner's own statement shows a recent one. A payment still requires the old key's status, because it could otherwise pay twice.

**Cost.** Such a cancel closes the ID, but its outcome [stays unknown](limited-cancel-hid-a-payment.md).

**Tests.** `TestLimitedTokenCancelsASettlementWithAnotherFirstPayer`, and "a limited token reads state only with trustsNodeState" in TypeScript.
