# One excluded transaction failed a limited token's other payments

Found by a model that tested the SDKs.

## How it showed

A client sent one transfer from an account outside its token, and 62 to 70 of its 600 permitted transfers ended with an unknown outcome.

## Cause

The account check failed the whole call, and the client then sent the same transaction to each further node. The check also reported a malformed or inactive format as a missing permission.

## Fix

The entry gets the refusal `permission_denied`, and never reaches admission. A payload that cannot be decoded goes to admission, which refuses it without reading the state.

## Cost

`SubmitBatch` and `Settle` list that refusal instead of failing. `Submit` keeps its status.

## Test

`TestInvalidEntryDoesNotFailTheOtherEntries` fails on 7948301. In the original case, all 600 transfers now get receipts, with one endpoint and with four.
