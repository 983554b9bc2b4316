# Holds and returns

**Problem.** A payee's bank could not accept a payment while the payer's funds were safe, and a payment could be returned twice. Three properties of the ledger constrain a solution: a transaction declares its keys before it executes, a validator withholds its vote from a write that no transaction names, and an execution that reads the block time is discarded. [The specification](../docs/specification/holds.md) has the rules, and [the manual](../docs/holds.md#measurements) the current figures.

## The rules

- **Every operation repeats the whole hold,** about 110 bytes, and the rules compare it with the record. It thus names its own keys, and statements and the conservation check need no state. The role, the amount and the preimage can be checked without state too, so a wrong one is `malformed`, with a message, and never enters a block. The record keeps the terms, because a node without history must still build the expiry.
- **The deadline is in the transaction,** and a repetition ignores it. Deriving it from the block time would have put that time into a key. The retention of an ended hold counts from its transaction's expiry for the same reason.
- **The held amount is an entry beside the balance,** with 128 common bits. The frozen rules take any longer balance for a frozen one, and every existing proof of a balance already covers the leaf.
- **Only a settlement has a leg.** With legs for reserving and releasing, their sum would be the available balance, but every reader of credits would take a release for a deposit.
- **The ID of a rejected hold stays consumed.** As `canceled`, it would have promised permanence, which a dated record lacks.
- **A preimage has 1 to 255 bytes.** A fixed 32 protects the payer only against a ledger that is as strict, and locks funds if the other side chose another length. The manual states the condition.

## Expiry

| Option | Why not |
|---|---|
| In the execution of a block | No transaction names the writes, and no statement has them. |
| Many holds in one transaction | A statement needs a result for each hold, so the list must be atomic, and one faulty validator could then fail every list by releasing one of its holds. It would also show a limited token the holds of others. |
| Signed with the voting key | A million requests to a remote signer, and two validators cannot submit the same bytes. |
| One owner, and backups by rank after a delay | A dead owner costs more than two blocks. After a halt everything is overdue, so all validators would submit the same holds. |
| **Two owners for each of 64 shards, changing every 5 s, with identical transactions** | Chosen. It needs no failure detector and no stored position. While both owners are faulty, their shard waits for the next term. |

The options that were not chosen were rejected on paper. An expiry needs no authority, so it is signed by a key that everyone knows. Admission keeps that from becoming free load: the hold must be reserved, and the transaction cannot be valid earlier than 15 s before the deadline.

The bound in each block is a window, not a rate: the 128 oldest due entries of each shard in the committed state. It therefore holds at any block interval and for any number of validators. Validators act on the predicted time of the next block, 90% of an interval ahead, which is why 90% of the holds are released by the first block after their deadline.

A million overdue holds, one run each:

| Data plane, interval, cores | Released in | Longest gap | p99 of payments | Failed expiries |
|---|---|---|---|---|
| Segments, 100 ms, 11 | 33 s | 210 ms | 239 ms | 0 |
| Lanes, 1 s, 3 | 128 s | 1,020 ms | 1,179 ms | 256 |

The cause of the 256 duplicates was not examined. A retry has a random nonce, and the common expiry changes every minute, so either can produce them. Statements omit failed expiries.

## Cost

The target was a reservation and its settlement for at most 2.5 times a payment with an ID. **It is not shown to be met.** The machine had a load average of about 60.

| Measure | Ratios of three alternating pairs |
|---|---|
| Validators' CPU time on segments, 3 cores | 1.56, 2.74, 2.44 |
| Validators' CPU time on lanes, 8 cores | 1.66, 3.44, 2.14 |
| Execution alone: `benchmarks/execution -accounts 1000000 -version 6 -transfers 40000 -blocks 12`, `-holds` against `-ids` | 3.3, 2.9, 2.9 |

The first pair on validators charges the warm-up to the payments, and should be ignored. Two transactions cost 2.0 by themselves. The rest is 9 writes against 6, a record of about 110 bytes against 34, and the first insertion of a payer's held amount. The profile has no single cause.

- **A wrong guess:** a reserved record with room for its settled amount, so that a settlement moves nothing in its leaf. It took 16.7 and 14.6 µs for each transaction against 15.2 and 17.4, and allocated as much, so it was dropped.
- The conservation check names a hold's entries in the order of their writes. That gain was not measured alone.
- Not tried: admitting a settlement by its record alone, and a record that shrinks to a digest when the hold ends.

Plain transfers took 4.83, 5.25 and 5.17 µs before the rules of holds, and 5.10, 5.39 and 4.99 µs with them, in the same benchmark without `-ids` and with 25 blocks.

## Not built

- The load generator, its traces and the checker's comparison of a history have no holds. The checker's model does, and an end-to-end test replays races under faults through it.
- The simulator runs neither holds nor the expiry, which is in `node`. Its check of the supply would need the held amounts.
- The TypeScript client has no stream of holds, and its lookup of an original needs a token for the payer and an unpruned record.
- The rows of a payment file or an approval cannot be holds. Joint signing uses transaction files.
