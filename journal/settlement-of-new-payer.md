# A settlement of a new payer was never submitted

**Found by** a model that tested the clients.

**Symptom.** `PayOnce` returned `unknown_sender` for a valid settlement whose first leg debits an account that only a later leg funds.

**Cause.** Such an account cannot cancel release 4's key. The client recognized that by a final refusal, which [another fix](unproven-refusals.md) had made inconclusive.

**Fix.** Both SDKs take the asset of a cancel from proven balances, and a failed cancel of the old key no longer prevents or hides a payment.

**Cost.** One read for each asset of a settlement, until one is held.

**Test.** `TestReleases4And5PayOnce/settlement_of_a_new_payer` and `/settlement_of_a_new_asset`.
