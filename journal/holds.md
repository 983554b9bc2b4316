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
| Two owners for each of 64 shards, changing every 5 s, and retries with random nonces | The first version. A shard with two faulty owners waited 5 s, and retries failed as duplicates. |
| An expiry that only becomes valid after the deadline, sent early | It can never fail as premature, but a proposer excludes it from the lanes until then, and its origin sends it again. |
| **Two or more owners for each shard, changing every second, with identical transactions** | Chosen. It needs no failure detector and no stored position. While few holds are due, a shard has more owners than validators may fail. |

The options that were not chosen were rejected on paper. An expiry needs no authority, so it is signed by a key that everyone knows. That key has no privilege, and nodes refuse an expiry from a client. The first version admitted one from 15 s before the deadline, so anyone could add failing transactions, or use up the validators' ID and delay a release by 3 s. A faulty validator can still use up IDs, so the others take the first unused nonce, and after four the block's hash.

The bound in each block is a window, not a rate: the 128 oldest due entries of each shard in the committed state, and for a full shard its part of what the others leave. It therefore needs neither the block interval nor the number of validators. It binds only correct validators, but a faulty one can fill its blocks with any valid transactions anyway. Validators act on the predicted time of the next block, 90% of an interval ahead, which is why 90% of the holds are released by the first block after their deadline.

A million overdue holds, one run each:

| Data plane, interval, cores | Released in | Longest gap | p99 of payments | Failed expiries |
|---|---|---|---|---|
| Segments, 100 ms, 11 | 33 s | 210 ms | 239 ms | 0 |
| Lanes, 1 s, 3 | 128 s | 1,020 ms | 1,179 ms | 256 |

Both rows are of the first version. The 256 failures were not reproduced. They equal one shard's window, retried by its two owners with random nonces. A retry now has the same bytes, also across a minute, and the same backlog on lanes had no failed expiry. Statements omit failed expiries.

With blocks of 100 ms, up to 1.2% of the releases take a third block: an expiry that is sent after a commit can miss the next cutoff. A longer prediction would make many expiries premature, so this stays.

## Cost

The target is a reservation and its settlement for at most 2.5 times a payment with an ID. It is met on validators, and not in execution alone, which is about 30% of a payment's cost. Three runs on an idle machine with 32 cores:

| Measure | Ratios |
|---|---|
| Validators' CPU time, the second and third pair of each run | 2.29, 2.33; 2.16, 2.30; 2.15, 2.29 |
| Execution alone: `benchmarks/execution -accounts 1000000 -version 6 -transfers 40000 -blocks 12`, `-holds` against `-ids` | 2.84, 2.40, 2.95 |

The first pair of a run charges the warm-up to the payments, and gave 1.75 to 2.09. On a machine with a load average of 60, the ratios ranged from 2.1 to 3.4. Two transactions cost 2.0 by themselves. The rest is 9 writes against 6, a record of about 110 bytes against 34, and the first insertion of a payer's held amount. The profile has no single cause.

- **A wrong guess:** a reserved record with room for its settled amount, so that a settlement moves nothing in its leaf. It took 16.7 and 14.6 µs for each transaction against 15.2 and 17.4, and allocated as much, so it was dropped.
- The conservation check names a hold's entries in the order of their writes. That gain was not measured alone.
- Not tried: admitting a settlement by its record alone, and a record that shrinks to a digest when the hold ends.

Plain transfers took 4.83, 5.25 and 5.17 µs before the rules of holds, and 5.10, 5.39 and 4.99 µs with them, in the same benchmark without `-ids` and with 25 blocks.

## Under faults

Seven validators ran 90 s of `devnet run --rate 500 --accounts 200 --hold-share .6 --return-share .5 --freeze-share .003 --payment-id-share .5 --dated-share .3 --creation-age 50s --resubmit-share .08 --overdraft-share .03` with a retention of 60 s. They met a kill, a pause, a partition, a wipe, a partition that halted the chain for 7 s, and a kill of two. Neither run had a violation or an unanswered line.

| Interval | Holds | Returns | Releases in block 1, 2, 3 and later |
|---|---|---|---|
| 1 s | 10,870 | 3,718 | 4,883, 1,004, 11 and 0 |
| 100 ms | 10,966 | 4,439 | 2,705, 420, 271 and 153, up to block 7 |

600 random schedules of the simulator had 2,134 holds and no violation. Under their faults, 91% of the releases took one or two blocks.

Earlier runs and the review found no error in the rules, and these beside them:

- **One expiry discarded a block's early execution.** Its copies reach the lanes from several validators. The proposer excluded the second, and the early execution did not. In the simulator, transfers were executed 1.2 to 1.7 times. A payment's copy after a failover had the same effect.
- A node that lacked a new hold refused its settlement, and the SDKs returned that refusal although they had just proven the hold.
- After a lost copy, the settlement of an absent hold waited for its expiry, because the SDKs tried to prove the refusal by the payer's balance.
- The TypeScript client reported a paid return as impossible once the original's record was pruned.
- The commands said that the ID of a rejected or expired hold had been paid.

## Not built

- A validator executes ahead with its own estimate of the block time, which was 20 to 80 ms late in the simulator. If the deadline of a hold that the block ends lies between the two, the block is executed again.
- The simulator has no returns, which involve no consensus.
- The TypeScript client's lookup of a returned transfer needs a token for the payer. Its stream of holds trusts the statement index to omit nothing.
- The rows of a payment file or an approval cannot be holds. Joint signing uses transaction files.
