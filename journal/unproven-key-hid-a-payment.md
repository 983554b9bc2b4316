# A cancel took an unproven key for an open one

**Found by** a model that tested the fixes of the payment commands.

**Symptom.** Release 4 had paid a settlement. With a limited token and without `--trust-node-state`, its cancel exited with 0 if the other payer's cancel was unsigned or not yet valid.

**Cause.** The command ignored the unproven status of release 4's key, because the receipt of its cancel would prove it. Those two cases have no receipt.

**Fix.** Without that receipt, the outcome is unknown, and the error names the flag.

**Cost.** Such a cancel needs `--trust-node-state`.

**Test.** `TestUnreadableKeyOfAnotherPayerLeavesTheOutcomeUnknown` fails without the fix.
