# Paying a file at most once

## Problem

Transactions have no sequence number and expire within 5 minutes. Sending the same bytes again is safe, but a rerun days later must sign again, and that is a second payment if the first executed. Between runs, users sort, re-save, edit and copy the file.

## Decisions

The alternatives were rejected by reasoning, not built.

| Question | Rejected | Chosen |
|---|---|---|
| Identity of a row | File hash and line: any re-save changes both. A required ID column: most files have none. | Recipient, asset, amount and reference, as a multiset. |
| State | None, with derived nonces: the expiry is part of the ID and must be stored anyway. | A record, synced before signing. |
| Record format | One append-only log: a damaged last record looks like a torn tail, and discarding it forgets rows that were sent. | One atomic, checksummed file per record. Any damage stops the batch. |
| Signing again | On `expired`: one lying node would cause a second payment. | After verifying every block from signing to expiry. |
| An edited paid row | Paying it as a new row. | Refusing any file that lacks a paid row. |
| A renamed copy | Reading every sibling journal, which grows with history. | An 8 KiB bottom-k MinHash per batch, published before the second check so that simultaneous copies see each other. |
| Expiry | The local clock: if it is an hour ahead, rows stay undecidable for an hour. | Verified block time plus two minutes. |
| `1.234` in a two-decimal asset | Inferring 1234 from the scale: it may be an unrounded formula result. | An error that names `--decimal-separator`. |

Receipts are stored in order of index, each without the part of its Merkle path that the previous one has.

## Evidence and limits

`internal/batch` fails every disk operation of a run in turn, then simulates power loss, torn writes with a day's gap, or a kill followed by power loss, and compares the chain with the file. An end-to-end test kills and races real processes.

Not detected: a copy paid from another directory, and a state directory replaced by an older copy.
