# A failure receipt blocked the repetition of a payment

**Found by** a model that tested clients.

**Symptom.** `transfer --payment-id ID --receipt FILE` failed as `frozen`. After the unfreeze, the same command exited with 2, because the file existed.

**Cause.** The command saved any receipt, but accepted an existing file only with a success.

**Fix.** A command with an idempotency key atomically replaces a file that has only verified failures of the same account, key and contents. That covers the `key_consumed` receipt of the status `consumed`, and mints, burns and cancels. It also replaces an empty file, which a kill during the write leaves. Any other file is refused as before.

**Cost.** The earlier failure's receipt is gone from the file. `receipt wait` fetches it again.

**Test.** `TestRepetitionReplacesOnlyItsOwnFailureReceipt`.
