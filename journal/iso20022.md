# ISO 20022 without state

The gateway stores nothing, and the ledger offers one key for each payment: its ID, with a digest. A bank's duplicate check has a database, several keys and a time window. The problem is to get from the first what banks expect from the second. [The manual](../docs/iso20022.md) has the result. The options below were compared by cases, not built, unless they have numbers.

## What is in the ID

Each field of a message can be in the ID (a difference makes a new payment), only in the digest (a difference is a conflict), or in neither (a difference is a repetition). A wrong choice of the first kind pays twice, and one of the third reports an unpaid payment as paid. The second costs only a rejection with a reason, so every doubtful field is there.

| ID of a pain.001 transaction | Fails when |
|---|---|
| `MsgId` and position | The file is exported again under a new `MsgId`, split or sorted: it pays twice. |
| `EndToEndId` alone | It is `NOTPROVIDED`, or `SALARY` in every transaction, or two suppliers have an invoice 1001. |
| A hash of all contents | A corrected name or amount pays twice. |
| Accounts, `EndToEndId` and execution date | A file is exported again the next day, which changes its date: it pays twice. |
| The same with a window of weeks, read before paying | The window is a guess, and the read is not atomic. |
| **Accounts and `EndToEndId`; without one, also amount, date and remittance text** | A standing order reuses its `EndToEndId` each month. It gets `AM05`, and the sender resolves that with a scope. |

The ID must not depend on the message's other transactions. An early plan treated an `EndToEndId` that is repeated within a message as absent, but the same transaction sent alone then had another ID.

**Repeated identities** are numbered. Plain numbers pay twice: if the first of two fails and the second is sent again alone, it becomes the first, whose ID is open. So the digests cover the whole set, and the others are sent only after the first is paid. That costs one more block.

**`MsgId` markers.** With an ID from the contents, an edited amount under `NOTPROVIDED`, a changed creditor or an added UETR is a new payment even in a message with the same `MsgId`. The public samples have that last case: one payment as version 3 without a UETR, and as version 9 with one. A second key was needed, and two canceled idempotency keys provide it without a new rule: one for the set of transactions, and then one for the `MsgId`. If only the second is closed, the message is an edit. Canceling both at once would let a concurrent copy see only the second, and reject an intact message. The second marker is best effort: a crash within that block leaves the message unguarded against edits until it is sent again. A rule that stores a digest in a cancel would make it one atomic step and save a block, which a file does not need.

## Permanent records

A dated record would bound the state, and would give a window like a bank's. No time in a message suits it. `CreDtTm` changes in a resent message, which then pays again once the record is pruned. The execution date is often more than five days old, which makes the payment `too_old`. And returns arrive after months, when a dated original is gone. So every record is permanent, at the cost that [sizing](../docs/sizing.md) states.

## When RJCT is true

A failed transaction proves nothing while another signed copy is valid, so the service cancels the ID first. For a file, that would close a million IDs because its account was funded late. So a file's funds are checked before anything is sent, and the rejection leaves the IDs open. The first marker makes that sound: it is committed before any payment is signed, and once it is closed, the check is skipped and only the ledger rejects. A file that was interrupted, and whose account is then short of funds, thus loses the IDs that fail.

The first version rejected every transaction of a debtor without a key. A run with the second debtor's key thus reported `RJCT` for what the first run had paid. Now every defective transaction with a known payer is looked up first.

## Two routes

One route could tell the direction from the accounts that the gateway owns. But a received pacs.008 that names the receiver as its instructing agent would then make the receiver pay. So `incoming` is a route of its own, which never signs.

## Large messages

`benchmarks/iso20022/measure.sh`, with four validators on 11 busy cores, one run each:

| 100,000 transactions | One read for each hold, 32,768 in progress | Holds read together, 8,192 in progress |
|---|---|---|
| pacs.008, outgoing | 8.6 s, 1.2 GB | 16.1 s, 0.4 GB |
| pacs.008, incoming | 18.2 s, 2.8 GB | 3.1 s, 0.3 GB |
| pacs.002 | 113 s, 2.9 GB, and 30,087 `PDNG` | 14.2 s, 0.6 GB |

The two changes were not measured apart. The guess that single reads would do was wrong: the pending transactions had run into their timeout. The smaller window halves the rate of reservations. It stays, because a limited token, a return and two concurrent copies still need single reads.

A pain.001 of a million transactions takes 60 s, and 35 s when it is repeated and sends nothing. The reader needs 18 µs for a transaction on one core, about 60% of it in `encoding/xml`. It must finish before the first payment, because the control sum is checked last. The payments take about 25 s, which is the window of 32,768 for each block of 1 s. A tokenizer of our own might save 10 s, and was not worth a second XML parser.

## Open

- pacs.004 has no batched reads, and was not timed in bulk.
- A status names a payment only by the first of UETR, `TxId` and `EndToEndId` that the payment has. A search of the statement by reference could resolve the others.
- A pain.001.001.03 gets a pain.002.001.10, because no schema of version 3 was at hand to validate against.
