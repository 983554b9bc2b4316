# Payment files on idempotency keys

## Problem

Release 3 recognized a copy of a paid file by [markers](payment-batches.md) for four sampled rows, hashed without their references. A sample errs in both directions. Of ten parts of a paid file, at least six have no marked row and were paid again. A new invoice with the recipient and amount of a marked row was refused. Protocol version 4 lets the ledger decide for every row.

## The key of a row

The series is a hash of label, recipient, asset, amount and reference, and the index counts identical rows. Release 3 omitted the reference because a spreadsheet saves `007` as `7`. The reference is now hashed in a normal form, and both are frozen by a test.

The first form covered only numbers and white space. On a running network, a copy with `05.01.2027` for `2027-01-05`, `Jan-27` for `2027-01` and `TRUE` for `true` was paid again in full. Refusing every reference that looks like a date would stop ordinary payrolls. The form now sorts a date's fields, since no file states its locale. That equates 3 May with 5 March for the same recipient and amount, but such a row is reported as `consumed`, whereas the opposite error pays twice. Keeping only 15 digits of a long number was rejected: consecutive 27-digit references of a monthly rent would collide every month. A number whose digits after the fifteenth are zeros is refused instead.

The journal remains, although safety no longer needs it. A key does not say who consumed it, and cannot show that an edited row was paid in its earlier form.

## A forgotten label

A transaction has one key, so a payment with a label leaves the row's unlabeled key open. Only the last option was built; the others were rejected by reasoning.

| Option | Assessment |
|---|---|
| An account that has used a label must always give one | Exact and free, but it stops every script that pays invoices without a label beside a payroll with one. |
| Cancel the unlabeled keys of a sample | The defect of the markers again: a small part of the file escapes. |
| Record the labels on the ledger, and look each row up under each label | Reading 200,000 keys took 10 s, and the number of labels only grows. |
| Number the labels, and use the number as the index | One read covers 256 labels, but machines must agree on the numbers through keys alone, and each unlabeled run reads every row. |
| A second key in the transfer, closed atomically | The best result, but every implementation of the protocol would carry it for one command. |
| Cancel each row's unlabeled key before paying the row | Exact, and enforced by the ledger. It costs a second transaction and state entry for a new row, and a read for a recurring one. |

The cancel must commit first, or a crash between the two leaves a paid row unprotected. My first design then let an unlabeled run report canceled rows and pay the others. That pays twice: the user reads the error, adds the label, and the rows that were just paid have new keys. An unlabeled run that finds a canceled key now sends nothing.

## What is final

A row has at most one transaction of its batch that can succeed. It is signed again only when its key is proven open after the expiry, which needs no history. Signing earlier would be safe, but a failure receipt would then not speak for the batch.

If the key is consumed and the receipt was missed, the run looks for it in the blocks up to the key's last write height. If they are pruned, nothing distinguishes its own transaction from that of a copy, not even a height within the validity period. The row is then `consumed` with a failing exit code. Calling it `paid` would hide a second debt that happens to equal the first.

## Reading keys before sending

Reading every key first would add the 10 s above to a 13 s run. Reading none would put a failed transaction on the chain for each row of a copy. A run reads 1,024 evenly spaced keys, and all of them if one is closed or the balance is too low. A miss costs one rejected transaction.

## Measurements

Wall time of three alternating runs, each row to a new account. One validator with 1 s blocks and the command shared 8 cores with other work, at a load average of 39 to 77.

| Rows | Label | Release 3, s | Release 4, s |
|---|---|---|---|
| 1,000 | No | 3.2, 2.7, 2.9 | 0.8, 0.8, 0.7 |
| 1,000 | Yes | 2.4, 2.7, 2.7 | 1.8, 1.7, 1.6 |
| 200,000 | No | 15.0, 17.4, 14.0 | 12.6, 12.8, 12.6 |
| 200,000 | Yes | 15.5, 14.2, 15.1 | 25.6, 17.5, 24.9 |

The last line misses the goal of being no slower. It is the price of the cancels, and a second key in the transfer would remove it.

## Batches of release 3

Its attempts get keys when the journal is read, but are sent again as the same unkeyed bytes until blocks prove that they expired. Attempts without a complete claim were never signed and are dropped at once. For a pending claim, treating existing markers as the batch's own is wrong, because a simultaneous copy may have won them; the blocks still decide. Deposits that such a claim left in markers are refunded: a real kill at that step left 0.09 EUR in them, and the account could not have covered its file without it. No marker is created.

## A truncated reference

A file that was cut off inside its last reference paid that row under another key, and the complete file under a new name paid it again. Requiring a final line break would refuse many complete files. Leaving the reference out of the key would merge distinct debts. We chose two narrow checks. The reader refuses an unterminated reference that is shorter than the format of all others. For free text, a run that finds its first rows consumed reads the keys of every prefix of the next row's reference, at most 140. A complete file that was also sorted, or whose first row was the truncated one, passes both.
