# A settlement paid again if its correction omitted the first payer

**Found by** a model that tested the fixes of the clients.

**Symptom.** Release 4 had paid a settlement. The same ID paid again with another counterparty, although the statement showed the first.

**Cause.** The search ignored a payment whose key belongs to none of the present payers.

**Fix.** Both SDKs accept such a payment. No present payer can sign with its key, so they return an error without a transaction.

**Cost.** That error is not a `conflict`, whose result promises a receipt.

**Test.** `TestCorrectionWithoutTheFirstPayerOfRelease4IsNotPaid` and "a correction without release 4's first payer is not paid" fail without the fix. In the original script, `transaction create` now exits with 1.
