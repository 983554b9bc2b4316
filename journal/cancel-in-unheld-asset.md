# A transfer of an asset that the payer never held could not be canceled

**Found by** a model that tested the clients.

**Symptom.** The transfer and every `cancel --payment-id` with its contents exited with 5.

**Cause.** A cancel must name an asset that the account has held. Only the cancel of a settlement looked for one.

**Fix.** The commands and both SDKs do so for a transfer too.

**What failed.** The first fix also searched for mints. A model that tested it saw 611 requests in TypeScript for an issuer without balances among 300 assets.

**Cost.** One more balance read before each cancel of a transfer, including that of the old key after a payment. If that balance is missing, TypeScript makes two requests for each asset until it finds one.

**Test.** "a transfer of an asset that the payer never held is canceled" in `devnet.test.ts`, and `TestCancelsAndConflictsBesideRelease4AreTrue/unheld_asset` fails without the fix. The original script passes.
