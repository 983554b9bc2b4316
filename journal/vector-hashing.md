# Vector hashing

## Problem

SHA-256 took 4.2 of a validator's 27 µs for each transfer, mostly in messages of one to three blocks. For those, `crypto/sha256` spends about 110 ns on buffering and padding, and 60 ns on each block.

## Design

A multi-lane kernel usually takes whole blocks, so the caller copies and pads each message; here every input also starts with a domain byte. Our kernel instead loads each block with a byte mask from one byte before the message, and adds the domain, the padding and the length in registers. That is an estimated 5% more instructions, and one kernel then serves equal and unequal lengths without a copy or an allocation. Messages are grouped by their number of blocks, so that lanes finish together.

Profiles after that change still had 11% of a validator's time in single hashes, many of which depend on each other or arrive alone. A second kernel pads one message in registers for the SHA extensions.

## Each kernel alone

Medians of seven runs of `go test ./protocol/sha256batch -bench . -cpu 1` on a shared Sapphire Rapids Xeon, in ns for each message:

| Message bytes | 49 | 64 | 141 | 500 | 16,384 |
|---|---|---|---|---|---|
| `crypto/sha256` | 166 | 243 | 299 | 580 | 15,500 |
| One message, padded in registers | 63 | 126 | 172 | 498 | Not used |
| 16 lanes | 45 | 69 | 101 | 249 | 7,200 |

We expected the lanes to be the whole gain. For short messages, more than half of it comes from removing the library's fixed cost. With the lanes alone, decoding a block fell from 517 to 379 ns a transaction, and its receipts tree from 436 to 149.

A first benchmark of the single kernel often read 230 ns for 49 bytes. It hashed one message at the start of its allocation, so the masked byte before it probably lay in an absent page, which is correct but slow. The lane kernel points finished lanes at its stack for that reason.

## What was left

A fleet profile of ten validators at 50,000 tx/s, 14.3 µs for each transfer in all:

| Work | µs | Decision |
|---|---|---|
| The payload hash | 0.38 | One serial hash that starts with the transaction count, so it can use neither lanes nor the time before the cutoff. A tree would change the header that released clients verify. |
| Appending to the block log | 0.44 | Of this, 0.10 is encoding and checksums, and 0.14 the transaction index. |
| Saving the body for the signer | 0.09 | |
| Copying the body, for both | 0.04 | We had planned to encode it once. That would save 0.02 µs and couple two stores, so it was not built. |
