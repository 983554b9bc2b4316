# A reused key's conflict was missed in a shared range

**Found by** a model that tested clients.

**Symptom.** After payments with `SERIES:1` and `SERIES:2`, another amount with `SERIES:1` exited with 6 and the output of an exact repetition. `ResolvePayments` returned `consumed` for most keys of an outbox.

**Cause.** The client read only the block of the range's last write, which 256 keys share. With `--idempotency-key`, the command then dropped the status `consumed` and any error of the lookup.

**Fix.** If the range has other closed keys, the client searches backward in doubling ranges of heights, and prefers a statement index for long ones. A command that could not compare the contents prints the status `consumed`.

**Cost.** Without an index, a repetition reads the blocks between the two payments.

**Test.** `TestPaymentsOfASharedRangeAreResolved`.

**What failed.** Under a token that covers only an issuer, the search took the denial of a recipient's statement for missing history, and stopped at the first height without the mint. A model that tested the fix got exit code 6 for a conflict. The search now asks the other nodes once, because an earlier build lists no mints, and then continues (`TestSearchForAMintContinuesAfterADeniedRecipient`). TypeScript has no such search.

**What remains.** The search ends at pruned history, or after 30 s (or a longer `RetryTimeout`), because a scan of months of blocks would hang the command. The status is then `consumed`, whose exit code is 6 too.
