# Error replies took memory outside the budget

Found by a model that tested the API.

## How it showed

Sixteen requests of 4 MB with an unknown JSON field got replies of 24 MB each, and the node grew by 1.6 GiB.

## Cause

The JSON decoder's error quotes the whole token, escaping multiplied it by six, and no budget covers an error. The reflection service also repeated its whole request in an uncharged reply.

## Fix

The decoder's error is cut to 1 KiB like every refusal, as a copy that does not retain the rest. A reflection request is limited to 1 KiB.

## Cost

None for valid requests.

## Test

`TestErrorReplyDoesNotGrowWithTheRequest` sends a long value in every field of every method, and fails on 7948301. The original case now gets replies of 6 KB, and the node grows by 374 MiB while it reads the requests, within the budget of 512.
