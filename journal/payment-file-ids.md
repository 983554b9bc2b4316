# Payment files on payment IDs

## Problem

Two designs derived a row's identity from its contents: [sampled markers](payment-batches.md), then [a key for each row](payment-keys.md). Tried as a bank would use it, the second failed in both directions.

| Input | Result in release 4 |
|---|---|
| Next month's file with equal amounts, told apart by an ignored column or by `2027-05-03` for `2027-03-05` | `paid`, exit code 0, nothing sent |
| A corrected amount saved under a new name; a renamed reference column; a label added or respelled | Paid twice |
| Two files that share a row, concatenated | The shared row is paid twice |

Each earlier repair had added a guess: a normal form of dates, cancels for forgotten labels, reads of every prefix of a reference, status words in five languages. Contents cannot say whether two equal rows are one debt, or two different rows are two.

## Decision

The payer names each payment, and the key is a hash of that name alone. A wrong name then fails visibly if it is reused, because the consuming block shows the other contents.

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| A conflict among open rows | Send nothing more | Paying the others. With row numbers as IDs, an inserted row shifts a paid row onto a new ID, and only the conflicts reveal it. |
| Whose payment is it? | The consumer's transaction ID is one that the journal signed | Equal contents. A reused ID with equal contents would be `paid` with exit code 0, the first defect again. |
| An interrupted row | Send the same bytes until they expire | Signing again at once. The ledger would allow it, but a failure receipt would not speak for the row. |
| Proof that an attempt expired | Read the key again in each run | A journal record and a scan of two minutes of blocks, as before. One key has one height, so one block decides. |
| Unknown columns | Refuse, and print the flag | Guessing. `Approved: No` passed the list of status words. |
| A last line without a line break | Refuse if it ends in an ID, or in an amount without all its decimals in a known format | Refusing all, which would stop the many complete files that end so |

A run first read only a sample of 1,024 keys of a large new file, so a single conflict could show after the other rows were sent. It now reads them all, [at a cost](interface-measurements.md).

## The cost of comparing contents

Paying 200,000 rows took about as long as in release 4. The worst gap was a copy of a paid file, which now reads blocks: 730 MiB against 135. The first version resolved chunks of rows concurrently, each holding its receipts and reading its own blocks. I expected smaller chunks to fix that, but they only traded memory for repeated blocks, which is quadratic for a shuffled file. One run each, on 4 shared cores:

| Concurrent chunks × rows | In order | Shuffled |
|---|---|---|
| 8 × 25,000 | 10.4 s of CPU, 729 MiB | 20.9 s, 934 MiB |
| 8 × 4,096 | 17.5 s, 445 MiB | 58.8 s, 670 MiB |
| 2 × 32,768 | 12.6 s, 335 MiB | 18.5 s, 348 MiB |
| All keys first, then each block once, keeping no receipt (`VisitPayments`) | 11.6 s, 222 MiB | 12.4 s, 221 MiB |

The last one reads blocks one after another, so the file in order takes 9.9 s of wall time instead of 6.5 s. It was chosen because it grows linearly in any order.

## Earlier state directories

| Option | Assessment |
|---|---|
| Keep paying them under the old keys | Keeps every mechanism and defect above for as long as one directory exists. |
| Export the unpaid rows at once | A copy that release 4 still runs pays the old key, and the export the new one. |
| Cancel the old keys, then export | Chosen. It costs one transaction for each unpaid row, once. |

A key that is already canceled is not exported: release 4 canceled the unlabeled key of every row that it paid under a label, and users cancel rows that they pay by other means. The migration therefore records which keys were open before it cancels them. Earlier releases fail on that record's kind, which also stops release 3, whose payments no cancel can block.

I meant to delete the markers entirely. But a restored copy of a release 3 directory lists later payments as unpaid, and their cancels succeed. One read of the next sequence marker remains for that case. The refund of marker deposits is gone: a release 3 run that was killed inside its claim leaves one smallest unit in each of its markers, unless release 3 or 4 runs once more. It was [restored later](marker-deposits-not-refunded.md).

## What a second trial found

With the real binaries of releases 3 and 4, three inputs were still paid twice, and two cancels exited with 0 for an ID that could still be paid.

| Input | Cause | Change |
|---|---|---|
| Release 4 pays `--payment-id X`, then a file has the row `X` | Only single payments read release 4's key. | A file reads it for every row that it sends. |
| `--label may` with a state directory elsewhere, then the same file with IDs | Only unlabeled results counted as evidence. | Labeled results count too. |
| A migration from a state directory elsewhere, then the same file with IDs | The migration replaced the old results, the only evidence beside the file. | Its results keep release 4's columns. |
| `CancelPayment` after release 4's key was canceled | It canceled that key again, which covers only the same contents. | It closes the ID's own key. |
| A signer of a shared account runs `cancel --payment-id` without `--from` | It closed the ID of their own account. | `--from` is required. |

A later review found one more case. A file read release 4's key only while the ID's key was open. If release 4 had paid the row, and the ID was then canceled with other contents, the row showed `canceled`, which invites a second payment. Single payments and both SDKs were right. `payment.PrefersRelease4Key` now decides between the two keys for every Go caller.

Sampling release 4's keys would cost almost nothing, but unlike a missed new key, the ledger does not reject a missed old one. Each chunk is read while the earlier ones commit. In three alternating runs of 100,000 rows on a busy machine, the median rose from 4.1 s to 5.0 s, and the command's CPU time from 6.4 s to 8.2 s.

Payment IDs were expected to halve the code. They removed about a fifth of `batch`, counting the migration, and little of `csvfile`. That package mostly reads number formats, currencies, titles and total rows, none of which served to identify a row.

## Approval on several machines

An account with two signers needed both keys on one machine to pay a file. A transaction is valid for only five minutes, and people do not sign and submit within five minutes.

| Option | Assessment |
|---|---|
| One signature over the file, checked by the ledger | Smallest files, but a new transaction format for every implementation, and unusable before version 5. |
| One signature for each row, with a planned expiry | As transaction files do. One missed window, or one failed row, needs every signer again. |
| The signers' machines stay online and sign on request | A network service that holds a key, which an offline signer cannot run. |
| Each row is signed for every window until the expiry | Chosen. It is safe only because the idempotency key lets one of them succeed. |

Expiries are four minutes apart, so a row is sent with at least 50 s left. Eight hours cost 120 signatures, 7.7 kB, for each row and signer; 1,000 rows were signed in 0.9 s on 4 cores. Each signer also signs the file's digest, so that showing who has signed takes one verification instead of up to two million.
