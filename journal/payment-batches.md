# Paying a file at most once

This is the design of releases 1 to 3. [Idempotency keys](payment-keys.md) have replaced its markers.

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

## Copies without the latest state

The first version paid twice when a file was copied to another directory, or its state was replaced by an older copy. Only the ledger is common to all copies. The last option was built; the others were rejected by reasoning.

| Option | Assessment |
|---|---|
| A registry in the user's home or beside the key | Misses another machine, and is restored from the same backup. |
| Recognizable nonces, found in the sender's statement | The index is off by default, ends at pruning and does not prove completeness. Each run would read the sender's whole history. |
| Recognizable nonces, found in blocks | 50 GB a day. |
| An idempotency key in the rules | The cleanest, but a new protocol version, which does nothing for versions 1 to 3. |
| Marker accounts | A balance exists from its first credit, also at zero, so a round trip of one unit writes a permanent bit with a proof of presence or absence. It costs two blocks, two statement entries and 49 to 65 bytes of state. |

Three first ideas were wrong:

- A marker created *before* the rows are recorded leaves a copy taken in between with a valid claim and no record of the rows. The claim now follows the record and precedes the signatures.
- One marker per run misses a backup taken during the run. One per 4,096 rows would cap the rate near 2,000 rows a second. A claim covers 65,536, and up to four times that while the network is fast.
- Reading a marker's balance after the deposit does not exclude a simultaneous copy, which may already have taken its unit back. The run verifies the few blocks from its proof of absence to its deposit, and the earlier deposit wins.

`--allow-duplicate` became `--label`. A payroll script would have passed the flag every month, and so paid its own copies twice. A label is itself paid only once.

## Evidence and limits

`internal/payments/batch` fails every disk operation of a run in turn, then simulates power loss, torn writes with a day's gap, or a kill followed by power loss, and compares the chain with the file. An end-to-end test kills and races real processes.

Another test resumes from every prefix of a journal on a second disk.

Row markers are a sample of four, so a heavily edited copy in another directory can escape: with a fraction f of the paid rows changed, the probability is f to the fourth power. A marker for every row would triple the transactions.
