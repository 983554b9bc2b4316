# A settlement refused the external signatures that the manual asks for

**Found by** a model that tested the clients.

**Symptom.** A payer who signed each of `release_4_cancel_digests` got "signature is not that of a signer", unless they paid the first leg.

**Cause.** The list names no signers, and each cancel accepted only its own.

**Fix.** A signer's valid signature of another payer's cancel is ignored. A cancel file no longer lists the digests of the cancels that it inherits, which nobody can sign.

**Cost.** None.

**Test.** `TestDraftCancelsOnlyTheRelease4KeyOfItsOwnPayment` fails without the fix. The original script passes.
