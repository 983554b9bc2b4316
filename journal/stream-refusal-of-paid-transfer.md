# A stream ended with a final refusal, and its transfer was paid

Found by a model that tested the API.

## How it showed

A `Settle` stream with a pending transfer received a truncated transaction ID. It ended with `malformed`, `was_admitted: false` and `is_outcome_open: false`, and the transfer succeeded.

## Cause

One invalid entry failed the whole call, and the detail of a refused call was derived from its code alone. The same held for a later request that was too large, and for a batch of resubmissions.

## Fix

A malformed ID is refused as its own entry. The refusal of a whole call always has `is_outcome_open`, and that of a stream also has `was_admitted` once the stream has passed a transaction to admission. Only `Submit` still turns the refusal of its one entry into a final error.

## Cost

`WaitForReceipts` answers a malformed ID in `refusals` instead of with status 400. A request without an invalid entry takes the same path as before.

## Test

`TestInvalidEntryDoesNotFailTheOtherEntries` and `TestRefusalOfACallLeavesItsTransactionsOpen` fail on 7948301. In the original case, five of five streams now deliver the receipt.

## What failed, and what remains

Delivering all pending outcomes before the error was rejected, because an awaited ID could delay the error by five minutes.
