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
| **Accounts and `EndToEndId`; without one, also amount, date and remittance text** | A standing order reuses its `EndToEndId` each month. It gets `AM05`, and the sender adds the period to it. |

The ID must not depend on the message's other transactions. An early plan treated an `EndToEndId` that is repeated within a message as absent, but the same transaction sent alone then had another ID.

**Repeated identities** are numbered. Plain numbers pay twice: if the first of two fails and the second is sent again alone, it becomes the first, whose ID is open. So the digests cover the whole set, and the others are sent only after the first is paid. That costs one more block.

**`MsgId` markers.** With an ID from the contents, an edited amount under `NOTPROVIDED`, a changed creditor or an added UETR is a new payment even in a message with the same `MsgId`. The public samples have that last case: one payment as version 3 without a UETR, and as version 9 with one. So the ledger must bind a `MsgId` to its contents, and a cancel stores no digest.

| Marker | Result |
|---|---|
| One canceled key for the contents, and then one for the `MsgId`, beside the payments | Built first. Two edited copies at once both paid on a devnet, and so did an edit that removed the lowest debtor. A crash could leave payments without the second key. |
| The key of the `MsgId` first, and its canceler wins | A repeated cancel also succeeds, and a crash would lock out the intact message. |
| A transfer of one unit to oneself, whose record has a digest | Atomic, but it appears in every statement. |
| **Four of the 256 keys of one range, chosen by the contents, and then a read of that range** | One state entry and one block, for each debtor. Two different copies at once may both lose, which pays nothing. |

**No default pays a reused `EndToEndId` safely.** Next month's salary and an invoice that is exported again differ only in the distance of their dates. Any threshold pays a late export twice or refuses weekly wages, and a calendar month fails for a run that moves from the 31st to the 1st. The purpose `SALA` does not help, because a salary run can be exported again too. So the sender decides, by changing the identifier, and the reason of `AM05` says so.

The same date does not always mean the same day. Senders write 1999-01-01 for "as soon as possible", so next month's equal salary had the same digest, and was reported as paid. With such a date, the digest now covers the `MsgId`. A pacs.008 without a settlement date had the same fault, and needs a UETR now, because a clearing system may change its `MsgId`. Covering the `MsgId` always would be simpler, but would give `AM05` to every file that is exported again, and leave its sender to find out what was paid.

## The scope, and why it is gone

Until 08305f49, the sender could instead pass a label, `--id-scope`, that was hashed into the IDs. It gave one payment several IDs, and the ledger decides only between transactions with one. Each repair added a marker, and left a case:

| Repair | What still went wrong |
|---|---|
| A transaction that is paid without the scope keeps that ID, and a marker binds the contents to one scope | An edit within the scope paid that transaction again. |
| An alias key for each such transaction | A defective copy got `RJCT` although it was paid. |
| A read of the unscoped ID before each rejection | An edited copy that omitted the scope paid again. |
| A scoped request also writes the unscoped marker of its `MsgId` | Copies with and without the scope that race, and an edit with a new `MsgId` and no scope, paid twice. A third scope defeated the read before a rejection. |

The wrong guess was that markers can join two IDs of one payment. They cannot for an edited copy, whose contents select other markers. Removing the option closed all three remaining cases, and removed three kinds of marker. The cost is that a sender with a constant `EndToEndId` must change its export. Taking the scope from the message, such as the month of the execution date, is the threshold above again.

## The paying account

The other input that a caller can vary is the accounts file. It is no part of an ID, but it selects the account to which the ID belongs, so a changed row paid a resent pain.001 again, and reserved a resent pacs.008 again.

| Option | Result |
|---|---|
| Read each ID in every account of the gateway | Not atomic, and 100 accounts multiply the reads of a file by 100. |
| Bind a debtor to its first account for ever, and refuse any other | Simple, but a customer could never move from its bank's account to its own. |
| An account that decides, whose key is derived from the IBAN | Independent of all configuration, but anyone can derive the key and block the debtor, and it needs funds to cancel. |
| Search the payee's statement for the ID | Needs the index, proves no absence, and is not atomic. |
| Cancel the ID in the former account, as after a failure | The ledger decides the race. But a payment that has failed for good then looks like one that is being moved, so the new account pays it, and a gateway with the old row reports `RJCT` for a paid one. |
| **Register each debtor in its account with one canceled key, and cancel the ID's idempotency key in the other registered accounts** | That cancel writes a key range and no record, which tells the two cases apart. A debtor that never moves costs one cancel, and one read in each account for each message. |

No option helps a request that has only the new account. Two requests without a common account write no common state but the payee's balance, so the ledger cannot relate them, and a changed row looks like a first use. That case stays a known issue.

One run of the command with both keys and 100,000 transactions, beside four validators on ten cores:

| Message | Time |
|---|---|
| First, and repeated | 9.2 s and 4.0 s |
| Repeated after the change of the row | 4.6 s |
| A new one after the change, which closes each ID in the former account | 22.6 s |

A request that is killed after it has closed IDs leaves them to its own row. With the other row, those transactions are `PDNG`: 81,920 of 100,000 in that run, where the other 18,080 were paid once.

A review with real gateways found four defects that the model's tests had no message for:

- A pacs.028 with the old row read the closed ID as a failure, and gave `RJCT DS02` for a payment that the new account had reserved.
- A new account that had not migrated gave `RJCT` for what the former had paid.
- A resent pacs.008 stayed `PDNG` if the former account was only watched.
- Customers with rows and accounts of their own all registered their bank, which is the first agent of their pacs.008. Without any changed row, each payment closed its ID in every other customer's account, and the second customer with an `EndToEndId` got `AM05`. With 100 customers, 1,000 reservations needed 99,000 cancels and 16.1 s. An account that a later identifier selects now registers that row, and they take 1.0 s. Registering every `DbtrAcct` instead would have cost a bank that pays for all its customers one cancel for each of them.

Rows narrow the protection. A resent pacs.008 that keeps its first agent, but drops the identifier of its row, no longer finds the former account, and pays again if it selects another. Only the key for any row could show that account, and to act on it would make the customers of one agent conflict again. This is a known issue.

With four validators and the gateway on three busy cores, a pain.001 of 100 registered debtors took 3.0 s at a gateway with 100 accounts, and 4.0 to 5.0 s with 998. One of a single debtor took 2.0 s at both.

A pacs.004 cannot pay twice in this way, because only the original's payee can return it. But after a changed row it found no original, and gave `RJCT` for a return that was paid. That is `PDNG` now.

The tests in `internal/gateway` run the service against a model of the ledger, and choose the order of all its calls, with crashes that leave signed transactions behind. With the earlier mechanism, the first seed of the property test paid twice. With this one, 15,000 seeds passed, of which the suite runs 500. Eight defects were inserted one at a time. The tests found seven, and a test was added for the eighth, which was a repeated identity that does not wait for its first.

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

- A pacs.008 or pacs.004 has no marker of its `MsgId`, so a copy with an added UETR or another `RtrId` is a new payment even under the same one.
- Nothing ends the registration of a former account, so each later payment of that debtor costs a cancel while the gateway has the account.
- pacs.004 has no batched reads, and was not timed in bulk.
- A status names a payment only by the first of UETR, `TxId` and `EndToEndId` that the payment has. A search of the statement by reference could resolve the others.
- Versions 4 to 8 of pain.001 get a pain.002.001.10. The pain.002.001.03 for version 3 was validated against the schema in the repository phoughton/pyiso20022.
- All three public camt.053 samples have `LglSeqNb`, which needs a counter.
- Account numbers and clearing member IDs share one column of the accounts file, so a number that equals a member ID selects that member.
