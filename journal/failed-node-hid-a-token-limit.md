# A failed node hid the success of a settlement's cancel

**Found by** a model that tested the clients.

**Symptom.** With a limited token and one listed node down, `cancel --transaction` committed its cancel, but every run exited with 5.

**Cause.** The command tolerated a denied read of another payer's key. The Go client returned a denial only if every endpoint denied the read, and otherwise `unavailable`.

**Fix.** Undone. Returning a denial beside a failed node [caused double payments](denial-skipped-the-key-check.md), and exit code 0 was [unproven](limited-cancel-hid-a-payment.md) even with every node up. The command and both SDKs close the ID, and report an unknown outcome that names the unreadable key and its account. All steps of a TypeScript call share one deadline, so `cancelPayment` asks each endpoint for that key only once.

**Cost.** Exit code 0 needs a token that covers the first leg's payer.

**Tests.** `TestKeyStatusIsNotDeniedWhileAFailedNodeMayServeIt`, and "a limited token reads state only with trustsNodeState" in TypeScript.
