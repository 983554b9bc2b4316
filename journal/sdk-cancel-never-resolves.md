# Two cancels of the SDKs never resolve

**Found by** a model that tested the fixes of the clients.

**Symptom.** The outcome is always unknown for a settlement that release 4 paid under another payer, and for the mint of a replaced issuer.

**Cause.** The first carries a key for which the owner cannot sign. The second names an asset that the account neither issues nor has held.

**Fix.** None was tried.

**Cost.** None.

**Test.** None.
