# A request above 4 MiB was answered like an overload

Found by a model that tested the API.

## How it showed

A batch above 4 MiB got status 429 without a `Refusal`, so a client that followed the manual retried it forever.

## Cause

The limit was left to Connect, which reports it as `RESOURCE_EXHAUSTED`.

## Fix

The reader that reserves a message's memory refuses it as `oversized`, in every protocol and also without a declared length.

## Cost

The node discards up to 16 MiB of a refused HTTP/1.1 request instead of 4, so that its sender can read the answer.

## Test

`TestRequestAboveTheSizeLimitIsOversized` fails on 7948301. `TestOversizedRequestsAreRefused` required the wrong status, and now requires the documented one. The original case gets status 400 with the detail.

## What failed, and what remains

A unary request of more than 65,536 entries has the right status and message, but no detail, because Connect replaces the error of a codec before any interceptor runs.
