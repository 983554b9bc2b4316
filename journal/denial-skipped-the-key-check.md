# A denied read made `transaction submit` pay twice

**Found by** a model that tested recent fixes of the clients.

**Symptom.** With a limited token, the command paid an ID that release 4 had paid, or a plain key that another payer had consumed. One listed node denied the read of that key, and the other was restarting or sent no proof.

**Cause.** The checks took a denial for an open key. The Go client also returned a denial in place of another node's unproven value and, since [a recent fix](failed-node-hid-a-token-limit.md), of its failure.

**Fix.** The command submits nothing unless it has read every key that the ledger does not check. A read beside a failed node ends as `unavailable` again, and an unproven value takes precedence over a denial.

**Cost.** While no listed node serves such a key, the command exits with 5.

**Tests.** `TestUnreadableKeyOfAnotherPayerLeavesTheOutcomeUnknown`, `TestKeyStatusIsNotDeniedWhileAFailedNodeMayServeIt` and `TestDenialDoesNotHideAnUnprovenKeyStatus`.
