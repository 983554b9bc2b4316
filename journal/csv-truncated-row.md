# A file that was cut off inside its last row was paid

Found by a model that tested payment files.

## How it showed

A file that ended in `1.250` of `1.250.000,00` paid 1,250.00. A cut before or inside the last reference paid with the wrong reference, and consumed the payment ID.

## Cause

The reader accepted an unterminated row unless it looked cut off. It counted a thousands group as decimals, and compared a reference only with a pattern that all earlier references shared. Opening balances had no such check.

## Fix

The burden of proof is reversed. An unterminated row passes only if no further text can make it another valid row: it has every column that is read, and it ends in an address, an ignored column, an asset that starts no other, or an amount that no allowed number format can continue. The pattern of references is gone, and opening balances get the same check.

## Cost

A complete file without a final line break is refused if it ends in a reference, as some spreadsheets save it. Its bytes equal those of a file that was cut off, so no reader can accept one and refuse the other. The error says to add the line break.

## Test

`TestNoCutInsideARowChangesThePayment` reads every prefix of six files, and `TestTruncatedLastBalance` covers balances. Both fail on 7948301. Three earlier tests accepted rows that can be cut-off ones, and now require the line break for them. The original case, rerun with the command, pays nothing.

## What failed, and what remains

Accepting a last reference that has the pattern of the others was rejected by reasoning: `INV-1003` is also the start of `INV-10034`. A cut exactly between rows is still detectable only with a control total.
