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

**`MsgId` markers.** With an ID from the contents, an edited amount under `NOTPROVIDED`, a changed creditor or an added UETR is a new payment even in a message with the same `MsgId`. The public samples have that last case: one payment as version 3 without a UETR, and as version 9 with one. So the ledger must bind a `MsgId` to its contents, and a cancel stores no digest.

| Marker | Result |
|---|---|
| One canceled key for the contents, and then one for the `MsgId`, beside the payments | Built first. Two edited copies at once both paid on a devnet, and so did an edit that removed the lowest debtor. A crash could leave payments without the second key. |
| The key of the `MsgId` first, and its canceler wins | A repeated cancel also succeeds, and a crash would lock out the intact message. |
| A transfer of one unit to oneself, whose record has a digest | Atomic, but it appears in every statement. |
| **Four of the 256 keys of one range, chosen by the contents, and then a read of that range** | One state entry and one block, for each debtor. Two different copies at once may both lose, which pays nothing. |

**No default pays a reused `EndToEndId` safely.** Next month's salary and an invoice that is exported again differ only in the distance of their dates. Any threshold pays a late export twice or refuses weekly wages, and a calendar month fails for a run that moves from the 31st to the 1st. The purpose `SALA` does not help, because a salary run can be exported again too. So the sender decides, with a scope, and the reason of `AM05` says so.

That remedy itself paid twice at first. The run without a scope paid a new employee and gave the others `AM05`, and the run with one then paid everyone. Now a scope changes only the ID, and a transaction whose ID without it is paid with the same digest keeps that ID. A second marker binds the contents to one scope. Using the scope only after a conflict would need no marker, but a new employee's payment would then be paid twice by an export with another date and the same scope.

## Permanent records

A dated record would bound the state, and would give a window like a bank's. No time in a message suits it. `CreDtTm` changes in a resent message, which then pays again once the record is pruned. The execution date is often more than five days old, which makes the payment `too_old`. And returns arrive after months, when a dated original is gone. So every record is permanent, at the cost that [sizing](../docs/sizing.md) states.

## When RJCT is true

A failed transaction proves nothing while another signed copy is valid, so the service cancels the ID first. For a file, that would close a million IDs because its account was funded late. So a file's funds are checked before anything is sent, and the rejection leaves the IDs open. A marker makes that sound: it is committed before any payment is signed, and once it exists, the unfunded transactions are `PDNG` instead. Sending them anyway, as the first version did, paid an arbitrary part and closed the other IDs for good.

The first version rejected every transaction of a debtor without a key. A run with the second debtor's key thus reported `RJCT` for what the first run had paid. Now every defective transaction is looked up first, at a block that is no older than the request, and under all accounts of the gateway if its payer is unknown.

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

Memory was first charged by the size of the text, and each message had its own goroutines. One run each of one gateway, with blocks of 200 ms:

| At once | Before | Charged by transactions, with shared goroutines |
|---|---|---|
| Eight pacs.028 of 2 million empty transactions, 16 MB each | 13.0 GB | 2.6 GB; one is answered, and seven get 429 |
| Ten pain.001 of 100,000 transactions | 6.6 GB, 59 s | 2.4 GB, 45 s |
| Three pain.001 of 2.1 GB, in 2,100 transactions each | Not run | 83 MB; one is paid, and two get 429 |

Another run of the first row refused all eight: a message could fail before one that had just failed released its memory. The two steps are now atomic.

## Open

- pacs.004 has no batched reads, and was not timed in bulk.
- A status names a payment only by the first of UETR, `TxId` and `EndToEndId` that the payment has. A search of the statement by reference could resolve the others.
- A pain.001.001.03 gets a pain.002.001.10, because no schema of version 3 was at hand to validate against.
- All three public camt.053 samples have `LglSeqNb`, which needs a counter.
- Account numbers and clearing member IDs share one column of the accounts file, so a number that equals a member ID selects that member.
