# One validator's outdated report paused every node

**Found by** a model that tested the fixes to storage.

**Symptom.** One of four validators was low on space, and had missed the recovery of a second. When the second stopped, the other two refused every payment.

**Cause.** In the [fix for missing links](missing-link-defeated-pause.md), a validator announced an unconfirmed report without its source. Two that had heard the same report each took the other's announcement for a second one.

**Fix.** The announcement names the observer. Each observer counts once, and a relayed one for at most the power of its relays, so less than a third of the power can pause no other validator.

**Cost.** A validator whose only link is to one other validator adopts no pause, because a lie of that peer consists of the same messages. `TestPaymentsPauseAtAValidatorWithASingleLink` is expected to fail. Nor does any validator adopt a pause that at most a third of the power observes, which a second model showed with two missing links among four validators. A validator relays one observer, and only one of the first 128.

**Test.** `TestOneValidatorCannotPausePaymentsWhileAnotherIsDown`.
