# A cancel reported a settlement as canceled after it had seen it paid

**Found by** a model that read the Go client.

**Symptom.** Release 4 had paid a settlement with another payer's key. If only the second of a cancel's three reads of that key succeeded, both SDKs returned `canceled`.

**Cause.** After it sees that key consumed, the cancel selects its key again to fetch the payment. That selection tolerates an unreadable key of another payer, and then takes the key of the ID, which the call has just canceled.

**Fix.** Once the key is seen consumed, the call cannot return `canceled`. If the last read fails, it reports `ErrPaymentConsumed` in Go and `PaymentConsumedError` in TypeScript.

**Cost.** None.

**Test.** `TestCancelDoesNotReportCanceledAfterItSawAConsumedKey` and "a cancel does not report canceled after it saw a consumed key of release 4" fail without the fix. The case was not run on real processes.
