# `Close` did not end `GetStatus`

**Found by** a model that tested the SDKs.

**Symptom.** A call to a paused node lasted 4 s after `Close`, and did not return `ErrClosed`.

**Cause.** It is the only read without failover, which is where a request's context is bound to the client's.

**Fix.** It binds its context too. `ErrPaymentConsumed` also hid `ErrClosed`, and now wraps every cause but a refusal.

**Tests.** `TestCloseEndsGetStatus`, `TestCloseIsReportedWhileAConsumedKeyIsResolved`.
