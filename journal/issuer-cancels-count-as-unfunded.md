# An issuer's cancels were limited to 100 a second

**Found by** a model that tested the clients.

**Symptom.** An issuer that held none of its asset made 4,000 mints with payment IDs at 400 a second. Several hundred calls ended with `overloaded`.

**Cause.** Each payment also cancels release 4's key of its ID. Admission counted a cancel as an entry without funds unless the account had a balance, which an issuer need not have.

**Fix.** An issuer counts as funded in its own asset. That permits no more growth than its mints already did. It is admission policy, so no rule changes, and nodes of earlier builds keep the low rate.

**Test.** `TestCancelOfAnIssuerWithoutABalanceIsFunded`. The original script had stopped failing before this fix, after other changes to the client, and passes with it.
