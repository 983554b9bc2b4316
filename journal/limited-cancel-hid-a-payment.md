# A cancel with a limited token reported a paid settlement as canceled

**Found by** a model that tested recent fixes of the clients.

**Symptom.** Both SDKs returned `canceled` for a settlement that release 4 had paid, if the token excluded the first leg's payer.

**Cause.** [A recent fix](limited-token-could-not-cancel-settlement.md) took the unreadable old key for an open one, and relied on a statement search that may fail silently. `cancel --transaction` only warned of the same denial.

**Fix.** The SDKs and the command still close the ID, but report an unknown outcome that names the key and its account. A completed search would not replace the read, because it covers only recent entries.

**Cost.** `canceled` needs a token that covers the first leg's payer.

**Tests.** `TestLimitedTokenDoesNotReportAPaidSettlementAsCanceled`, `TestUnreadableKeyOfAnotherPayerLeavesTheOutcomeUnknown`, and "a limited token reads state only with trustsNodeState" in TypeScript.
