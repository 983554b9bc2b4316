# The statement index

## Problem

A statement needs an account's transactions with receipts. Scanning blocks costs the whole chain for each query.

## Options

The sizes are computed, for 3,000 tx/s. Only the second was built.

| The index stores | Bytes per transfer | Per day | Cost of a page |
|---|---|---|---|
| Transaction and Merkle path | about 700 | 180 GB | One range read |
| Positions only | 88 before compression | 23 GB | Reading and hashing each block on the page |

Every block pays the write cost and few are queried, so the index stores positions. Blocks are loaded one at a time into a bounded cache, and a page ends after 500 ms. The worst case, one entry in each of many large blocks, has not been measured.

Pebble runs without its write-ahead log. A height's keys and the progress marker are one batch, so after a crash the index continues from its last flush. It is off by default because a validator gains nothing from it.

## Limit

Headers do not commit to a list per account, so entries are proven but completeness is not.
