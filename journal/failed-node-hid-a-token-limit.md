# A failed node hid the success of a settlement's cancel

**Found by** a model that tested the clients.

**Symptom.** With a limited token and one listed node down, `cancel --transaction` committed its cancel, but every run exited with 5.

**Cause.** The command tolerates a denied read of another payer's key. The Go client returned a denial only if every endpoint denied the read, and otherwise `unavailable`.

**Fix.** When the retries end, a read returns a node's denial, or its lack of a proof, together with the other failure. It still retries until then, because the failed node may permit the read. All steps of a TypeScript call share one deadline, so `cancelPayment` first asks each endpoint once, and skips the key if one denies it and none serves it.

**Cost.** A denied read beside a failed node exits with 1 instead of 5.

**Tests.** `TestFailedNodeDoesNotHideTheDenialOfAKeyStatus`, and "a limited token reads state only with trustsNodeState" in TypeScript.
