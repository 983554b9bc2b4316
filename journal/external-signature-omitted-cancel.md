# An external signature left release 4's key open

**Found by** a model that tested the clients.

**Symptom.** Release 4 could pay an ID again after a file with `sign --signature` had paid it.

**Cause.** The command accepted a signature of the payment without one of its cancel.

**Fix.** `--signature` is repeatable, and the command names the missing digests and saves nothing. A check in `submit` would also have refused copies that release 4 signed.

**Cost.** Scripts with an external signer and a payment ID must sign the digests of the cancels too.

**Test.** `TestExternalSignaturesMustCoverRelease4Cancel`.
