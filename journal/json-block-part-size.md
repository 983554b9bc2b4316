# JSON parts of a block exceeded max_message_size

Found by a model that tested the API.

## How it showed

With a limit of 131,072 bytes, `StreamBlocks` sent JSON messages of 174,902.

## Cause

Parts were sized by their binary encoding, without base64.

## Fix

A part is sized in the encoding of its call.

## Cost

A JSON stream encodes the fields before the transactions twice for each part.

## Test

`TestJSONPartsOfABlockFitMaxMessageSize` fails on 7948301. The largest message of the original case now has 131,050 bytes.
