# Two cancels of the SDKs never resolved

**Found by** a model that tested the fixes of the clients.

**Symptom.** The outcome was always unknown for a settlement that release 4 paid under another payer, and for the mint of a replaced issuer, whose ID stayed open.

**Cause.** The first carries a key for which the owner cannot sign. The second named an asset that the account neither issues nor has held.

**Fix.** After the refusal `unknown_sender`, both SDKs read the key. If it is consumed, they resolve its payment as after `key_consumed`. Otherwise the error stays, so only a receipt yields `canceled`.

For a mint or a burn, they read the asset's issuer. Only if that is another account do they search for an asset that the account has held or issues. An [unconditional search](cancel-in-unheld-asset.md) had taken 611 requests for an issuer without balances.

**Rejected.** The paying transaction's receipt cannot replace that of the cancel: its code `succeeded` would read as a successful cancel.

**Cost.** In the first case the result has no receipt of its own, so `receipt` is optional in the result of `cancelPayment`. Each cancel of a mint or a burn takes one more read, including that of the old key after a payment. Under the frozen rules, an account that issues no asset and has never held one still cannot send a cancel.

**Test.** These fail without the fix: `TestRefusedCancelReportsTheProvenConsumerOfAnotherPayersKey`, `TestCancelOfAMintNamesAnAssetThatTheAccountHoldsOrIssues`, `cancels.test.ts`, and "the owner's cancel reports a payment with another payer's key" in `devnet.test.ts`. Both cases of the original script, which uses TypeScript, pass. "the cancel of a mint reads no balance" required no read at all, and now requires exactly that of the asset.

**The commands.** On real processes, `cancel --transaction` by the owner exits with 6 for a file that was created before release 4 paid. For a file that carries the other payer's key, it exits with 2 and names that payer. `cancel --payment-id` with the contents of one leg does not find such a settlement: it closes the ID, exits with 0, and prints that it does not stop a settlement with another payer's key. None of that has changed.
