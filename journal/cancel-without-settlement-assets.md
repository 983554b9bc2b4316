# A payer who had held none of a settlement's assets could not cancel it

**Found by** a model that read the SDKs.

**Symptom.** `CancelPayment` ended with `unknown_sender`, and the ID stayed open.

**Cause.** A cancel must name an asset that its account has held, and both SDKs tried only those of the settlement.

**Fix.** They then try every other asset. An account that has never held any cannot send a cancel under the frozen rules.

**Cost.** In that case only, two more reads in Go, and up to two for each asset in TypeScript.

**Tests.** `TestReleases4And5PayOnce/settlement_of_a_new_asset`; in TypeScript, "a payer who has held none of a settlement's assets cancels it with another".
