# A limited token could not cancel an expired settlement

**Found by** a model that tested the fixes of the payment commands.

**Symptom.** `cancel --transaction` of an expired settlement exited with 5 on every run, although the token covered both payers.

**Cause.** The command submitted the other payer's expired cancel, and a limited token cannot read the blocks that prove an expiry.

**Fix.** A cancel is not submitted if its key is open at a block after its expiry. A warning names the key, as with any other token.

**Cost.** None.

**Test.** The last step of `TestUnreadableKeyOfAnotherPayerLeavesTheOutcomeUnknown` fails without the fix.

**What failed.** The first fix returned a plain error, so a file's own expired cancel exited with 1 instead of 3. A second model found that.
