# Payment records

**Problem.** Under version 5, `PayOnce` made five reads and two transactions, held 1,200 payments a second beside 60,000 plain transfers, and added two permanent entries for each ID. The reads and the second transaction existed only because the ledger stored no contents, and because releases 4 and 5 derive different keys from one ID.

**Decision.** The transaction carries the ID, and the ledger stores a digest of the contents beside release 5's key. An account excludes its earlier clients with one explicit transaction. [The specification](../docs/specification/payment-records.md) has the rules.

## Where dated records live, and how they leave

| | A: two periods under 16-byte prefixes, dropped whole | B: beside the ID's key, deleted by transactions (chosen) |
|---|---|---|
| Leaves that a payment reads for its record | 3: its key and both periods | 1 |
| A payment: CPU time; pages read; written | 19.7 to 22.0 µs; 2.18; 0.40 | 15.9 to 20.2 µs; 0.88; 0.46 |
| A deletion, with its share of the scan | Not built. The root needs one path of hashes, and a savepoint must read the period's branches to free its pages. | 7.2 to 8.7 µs; 0.58; 0.22, and 16 bytes of a block |
| Proofs of a status | 18 KB | 4 KB |
| Records in the state, in retentions (by calculation) | 1 to 2 | 1.25 |
| New mechanism | A range deletion in every reader and writer of the state, and a savepoint that frees pages in the background | None in the store |

The figures are from three alternating runs of `go run experiments/recordperiods/main.go DIRECTORY` on three cores of a shared AMD EPYC: 8 million balances, 1.6 million records, and a leaf cache of 32 MB. They cover only the keys of the records.

B costs more in all: about 26 µs and 0.68 written pages against 21 µs and 0.40, before A's drop. It reads a third fewer pages, its proofs are a quarter of the size, and undated payments pay nothing for it, whereas under A every ID reads both periods. What decided it is that B has no drop: a deletion is an ordinary write, spread evenly over time, so there is nothing that could delay a block, a snapshot or a backup. The key of a record ends with 16 fixed bytes, so a scan recognizes it, and a prune cannot name a balance.

Two more options were rejected on paper:

- **Buckets that drop their expired records when they are next written.** There is no scan, but the number of buckets is fixed. With 2^24, a payer can search for IDs that overflow one. With 2^32, most are never written again.
- **A sweep inside the execution of each block.** It needs no transaction, but every validator and every replay would read the whole state in each cycle, and execution would need range reads.

The validators' cursors are a function of block time and of their index, so they need no coordination and no stored position. Each reads 1/n of the state in half a retention: 12 KB/s with 150 validators and 400 GB. Adjacent indexes that are down delay their keys by one cycle each.

A record stores its own end of retention, and is deleted only once its creation time is also below the watermark. The watermark is computed, and stored only when the retention changes, so no block rewrites the system state for it.

### The state stops growing

`go run ./benchmarks/retention -directory D -duration 150s`, and again with `-permanent`: four validators and the load on three cores, 3,000 payments a second, a retention of 30 s, one run each. No payment and no round failed.

| Seconds | 15 | 30 | 45 | 60 | 90 | 120 | 150 |
|---|---|---|---|---|---|---|---|
| Dated: MB of state | 69.9 | 75.9 | 81.6 | 81.5 | 81.9 | 82.0 | 81.8 |
| Permanent: MB of state | 70.2 | 73.0 | 77.6 | 86.0 | 107.1 | 124.1 | 133.9 |
| Dated: p99 in ms | 1,132 | 1,072 | 1,159 | 1,089 | 1,080 | 1,065 | 1,074 |
| Permanent: p99 in ms | 1,102 | 1,087 | 1,070 | 1,072 | 1,073 | 1,070 | 1,075 |

The longest block gap was 1,017 ms with pruning and 1,013 ms without. Four backups in each run, which grow with the block log, took 0.9, 2.6, 2.9 and 3.7 s with pruning, and 1.1, 1.8, 2.1 and 3.2 s without. A retention of 30 s makes the scan 14,000 times as fast as the default, on the same three cores, which may explain that difference. Snapshots were not timed.

## Choices in the rules

- **The record is a separate entry** that shares 128 bits with release 5's key. In the same entry it would have saved a key, but the frozen rules of version 4 fail a block on a value that they cannot decode, and a numbered key of the same series would share it.
- **A digest has 24 bytes.** With 16, a payer could find two contents with one digest in 2^64 hashes, pay the small one and prove the large one. Returns will rely on the digest too.
- **A numbered key of a settlement is closed under every debited account.** Under the lowest alone, a copy in the format of version 4 with another first leg would still pay.
- **An ID needs the migration of every debited account**, because release 4 gave the key to whichever payer was first, and only that payer may know the ID.
- **A flag says that the account was named.** A delegated envelope would say the same, at 35 bytes for every payment of a program that sets `From`.
- **Only signing marks a key.** If a change of signers marked its members, anyone could list a stranger's key and make that stranger's payments fail. A co-signer who has never signed for the shared account can therefore still pay from their own.
- **An earlier format still learns that its key is closed** after the migration, also by a record. Clients of releases 4 and 5 report any other failure as unpaid.
- **A wrong guess:** at first a record outranked the watermark. After a prune, the ID could be paid with other contents or canceled, and a repetition of the first payment then read as a conflict or as canceled, both of which mean "not paid". The independent model found it. `too_old` now precedes those results.

## Speed

`go run ./benchmarks/execution -directory D -accounts 1000000 -version 6 -transfers 40000 -blocks 12 -ids`, in µs of CPU time for each payment, three alternating runs of each pair on a busy machine. The second and third changes were measured with `-late 2`, under which a plain transfer takes 6.0 to 6.9 instead of 4.7 to 5.3.

| Change | Before | After |
|---|---|---|
| Hash inputs on the stack, records encoded in place, and a second counting sort for the keys of account flags (measured together) | 14.0 to 14.4 | 12.8 to 13.5 |
| Absent keys that stay absent skip the patcher | 14.6 to 15.0 | 13.2 to 15.0, which is within the noise |
| No key of release 4 on a network that began at version 6 | 13.2 to 15.0 | 12.4 to 13.8 |

Admission reads only the keys of the plain operation, and takes the record for new. That lowered its share of a validator's profile from 10% to 6%.

On four validators, IDs reach about half of the plain rate. The aim was at least 60%, and 80% as a goal, so it is missed. The validators and the load shared 11 cores, and three pairs of runs reached 50,800, 38,900 and 47,700 payments a second against 89,200, 78,100 and 98,500 plain transfers. [A later entry](payment-id-speed.md) separates them. Before the changes above, one run, which another benchmark disturbed, reached 39,000 a second and missed a p99 of 2 s at 40,000. A network that began below version 6 also reads the key of release 4, and was not measured on validators.

What remains is the insertion. A plain transfer changes a few bytes, which its branch keeps as a delta, and skewed traffic touches the same leaves. A record adds 67 bytes to a random leaf, which moves and rehashes the rest of that leaf, and soon exceeds the branch's room for deltas, so the leaf is copied on the heap and written. Patching, walking and the garbage collector are about 40% of a validator's profile under IDs.

## For holds and returns

- Kinds 20 to 23, the flags 64 and 128 of the details, the record statuses above 2 and the other bits of a record's second byte are free. A record of 16, 32 or 33 bytes would pass for a balance in the checker's scan of a state.
- `claim` in `rules/v6` has the checks of an ID apart from any operation. A hold's duration belongs in its plain payload, which the digest covers.
- `retained_until_ms` is stored, so a hold can set it when it ends. The sweeper is too slow to find due holds, which need an index by deadline.
- `client/internal/legacy` has the keys of releases 4 and 5, and `client/before_version6.go` calls it. The search of recent statements stays in `client`, because it uses the endpoints' health and `FindSharedPayer` shares it.
