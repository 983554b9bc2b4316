# An audit of payment IDs

Version 6 replaced the way an ID is paid. Its tests used few payments and no faults, and the runner could neither date nor cancel an ID. The checker also took the validators' prunes for client transactions, so no run could have covered pruning.

## Promises and their checks

| Promise | Check |
|---|---|
| Of the payments of one account with one ID, at most one succeeds | The checker relates calls by the trace's IDs and by the digests that they signed |
| `paid` means these contents, `conflict` others, and `open` that nothing has paid or canceled the ID yet | Each status is compared with the chain at the call's receipt |
| A canceled ID is not paid and never will be | No call of that ID has paid, and a cancel precedes the answer |
| A dated record outlasts the retention, and its time is then too old forever | The model decides every result and every prune |
| `unknown` hides a payment only if the call is dated | The checker |
| An acknowledged payment survives, and a refused one never executes | As for every transaction |
| A call or a file that spans the activation pays once | A run with an upgrade, and the files below |

## The record

Four validators and the clients shared three cores, with 500 ms blocks, for 85 s. Of the lines, 20% repeated a payment from any node's client, about 6% canceled one, and about 6% changed its amount or letter case. Validators were killed, paused and partitioned, two at a time and all at once.

| Run | Calls | Violations | Unanswered |
|---|---|---|---|
| Version 6, 2,000 lines a second, a retention of 10 s, a restored disk and a repair | 158,274 | 0 | 0 |
| Release 5.1 upgraded to 6, 400 lines a second, activation at 31 s | 31,548 | 0 | 0 |

Separately, clients of 5.0, 5.1 and 6 paid three copies of a growing file across the activation and the migration, and 138 of them were killed. Each of its 2,400 rows was paid once, and reported as `paid` by one copy.

The record has no lying node, power loss, limited token, co-signer or TypeScript client. The runner's clients are of release 6.

## Findings

None came from the faults. Reading the rules suggested a halt where a block prunes a record and then reads it, or where an early execution crosses the watermark; 6,000 random chains showed neither. All findings were in the commands, where the ledger cannot see what an earlier release did:

- A file of release 4 with IDs added was paid again after the migration, although version 5 refused it. No list can name IDs that did not exist yet, so that check stays.
- `cancel --transaction` exited with 0 for a payment that an earlier release had made under its contents' key or under another payer. The first fix read before it canceled, which kept a limited token from stopping a settlement. The read now follows the cancel.
- `statement --payment-id` omitted what release 5 had paid.
- A repetition without the creation time paid again after the pruning, although its `--receipt` file proved the payment.
- After the migration, no release finishes a file that release 4 began. Only the manual and the messages changed.

Two ways to pay twice remain, and the README lists them: a migration that omits an ID of release 4, and a co-signer who has never signed for the shared account. Marking the keys when they become signers would close the second, but those keys do not sign that transaction, so anyone could mark any key.
