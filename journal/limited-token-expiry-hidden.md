# A limited token expired without notice

**Found by** a model that tested the API.

**Symptom.** A client had tokens for two different accounts. The earlier one expired without a log entry, and the metric showed the later expiry.

**Cause.** Any later token with the same name and scopes counted as a successor. The log also reported only each client's first expiry, so one expired token hid the next.

**Fix.** A successor must also have the same accounts, and the log reports every token that lacks one.

**Cost.** A token whose replacement has other accounts is reported until it is revoked.

**Test.** `TestTokenForOtherAccountsDoesNotHideAnExpiry`.
