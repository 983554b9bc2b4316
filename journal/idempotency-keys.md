# The format and state of idempotency keys

## Problem

An ID executes once, but only identical bytes have the same ID, and they expire after five minutes. A payer that was down for longer had to search blocks that nodes may have pruned. Payment files worked around that by sending marker transfers for a sample of their rows, and a file split in ten paid 600 to 1,000 of its 1,000 rows again.

## State

Sizes are computed from the trie's encoding: a 32-byte key, a length byte and the value.

| Option | Bytes for each payment | Verdict |
|---|---|---|
| A sequence number per account | 0 | Serializes an account's payments, and one lost payment blocks the rest. Two machines cannot share an account. |
| An entry for each key, with the transaction ID | 73 | Says what was paid, but 3,000 tx/s add 6.9 TB a year. |
| Entries that expire | Bounded | Brings back a window after which signing again is unsafe. |
| Two fixed bitmaps and a height for 256 indexes | 0.41 in a full range, 105 for a lone key | A payment file derives a series for each row, so lone keys are common. |
| Two bits for each index, without trailing zeros, and a height (chosen) | 0.41 in a full range, 42 for a lone key | |

The price is that a consumed key does not say which payment consumed it. Clients therefore report "paid" only with a matching receipt, or for a series that they derived from the payment's contents.

## Formats

One suffix, `Details`, follows each earlier payment format, and one instruction wraps each earlier instruction. The rules of versions 1 to 3 are called unchanged. Each payment still has one encoding: `Details` cannot be empty, and a version 4 transfer needs a key because version 2 already encodes a bare reference.

## Results

- **The key is checked first.** The other order answers a copy of a successful payment with `insufficient_funds` once the original has spent the money, which reads as "not paid".
- **A consumed key gives a receipt, not a refusal.** A node could refuse at admission and save block space, but a refusal is one node's claim, and this answer decides whether a bank pays again.
- **A failure leaves the key open.** Closing it would make every failure final, but a failed transaction would then write state, and an empty account could grow the state for free.
- **Canceling a canceled key succeeds.** A client that crashed after its cancel repeats it and needs no third case.
- **A cancel names an asset.** The state has no entry for an account as such, only for its balances, so admission cannot otherwise tell a customer from a fresh key. Execution ignores the asset.
