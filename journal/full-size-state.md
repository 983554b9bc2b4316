# One validator on 400 GB

## The questions

No development machine has the disk for this state, so a volume over many small machines has to answer these:

1. Does a validator of 8 cores upgrade from release 5.1 to 6 under load, and hold a burst of payments with IDs, in 12 GiB?
2. How fast does it replay 20,000 blocks of 3,000 uniform transfers across the activation?
3. Does its whole state then equal the model's?

The replay needs a second copy of the state, so the smallest cluster is two machines of 8 cores and 52 of one core for their disks.

## The answers

1. **It holds 3,000 payments with IDs a second, at a p99 of 2.0 s, but not the burst.** Of 10,000 a second, 4,500 committed. The upgrade refused nothing.
2. **6.9 blocks/s**, where the aim is 10. The volume is the limit. The gap was 14,502 blocks, because generating 20,000 would have taken too long.
3. **Yes.** The checker executed all 45,131,428 transactions in its model, and the first validator's whole state at height 14,502 had the model's digest. The second reached the same certified root, but its pages were not scanned.

The run also found a savepoint that stopped commits for 97 s.

## Method

The machines were AMD EPYC without AVX-512. Each validator had 12 GiB, page cache included. 8.2 billion balances took 579 GB, 28 minutes to import and 4 to [age](offline-aging.md), and each disk machine then copied its stripe for the second validator. Traffic is uniform over 30 million accounts.

The fixture of `benchmarks/rejoin` generated 12,994 blocks of 3,000 transfers at version 5, nearly all with 150 validators. The first validator then had a quorum alone, and served all clients, whose load shared its cores. A throwaway driver ran the traces and migrated each payer beforehand. It excluded those migrations from the checker's count of sent transactions, and the absent validator from its scan. It was rehearsed on 0.1 GB, not on 12.

We sized the volume for 120,000 reads/s, and **it served 40,000 to 55,000**, or 75,000 at best. Its disks were idle. Its FUSE client used 2.4 of the validator's 8 cores, and the network's tunnel 1.1. A read took 8 ms on an idle volume and 34 ms on a full one. We changed the volume to delay packets by 1 to 2 ms, and to sync beside its reads.

## Live traffic

| Step | Commit | p50; p99 in s | Refused |
|---|---|---|---|
| 3,000 transfers/s, on release 5.1 with cold caches | 9f37e242 | 0.66; 1.28 | 0 |
| The minute of its upgrade, with 4.7 s of downtime, and the activation | 488fb8b7 | 0.80; 8.7 | 0 |
| 3,000 transfers/s beside 5,200 migrations/s | 488fb8b7 | **Blocks stopped for 97 s** | 269,000 |
| The same beside 3,800 migrations/s, after a restart | 4e4cf3ab | 0.76; 2.00 | 0 |
| 3,000 payments with IDs a second, for 60 s | 4e4cf3ab | 0.87; 1.99 | 0 |
| 10,000, for 60 s | 4e4cf3ab | 2.9; 10.3 | **55%** |

Only the last three rows went through the checker. During those the validator also served the other's replay. It had up to 11.4 GiB resident, and used 1.5 cores in the burst.

A lone validator cannot hide its own restart, so the upgrade's p99 is its downtime plus the backlog on cold caches.

**The burst is bound by the latency of the volume.** It read only 27,000 pages a second, at 15 ms each, and wrote 6,800 times. Seven commits of that run waited for a savepoint, which in one sample waited for a sync. The lanes' queueing limit caused 64% of the node's refusals, and the mempool 24%. A payment with an ID reads three leaves instead of two, and rewrites one, since an insertion fits no delta. Release 5 held a burst of plain transfers on a volume with half that latency. We have no such run on this one, so a regression is not excluded.

## Replay

The second validator ran 488fb8b7 from the genesis state to the head, across the activation at height 13,078, and then reported `voting`. The first had stopped by then, so no certificate has its vote.

| | Blocks/s |
|---|---|
| Limit: 42,500 reads/s, at about 6,100 for a block | 7.0 |
| The first two minutes, while the branches are read | 3.3 |
| Heights 7,640 to 12,689 | 6.9 |
| All 14,502 in 2,461 s, with 141 s in that savepoint and about 75 s without a server | 5.9 |

The limit uses the volume's rate during the replay, with 1,450 reads in flight, so it shows only that no read is wasted. Ten blocks a second need 61,000 reads/s. The node used 2.3 cores and 11.8 GiB, and the machine had a fifth of its time idle. Of the node's CPU time, submitting reads took 32%, patching and hashing 17%, savepoints 14%, and garbage collection 6%. Commits waited for a savepoint 794 times, which is about every second range, so the writes may be the next limit.

## The savepoint that stopped commits

Both validators stalled at height 13,170, one live and one in replay. The second read 300 pages a second meanwhile, one at a time. [The fix](replay-read-ahead.md#a-savepoint-that-read-one-branch-at-a-time) is in 4e4cf3ab, which did not stall during its migrations. But it never executed that height, so only a unit test shows that the fix covers this case.

## Wrong guesses

- More disks do not give more reads. One process and one tunnel carry them all.
- We blamed the runtime's processors for slow reads, and tripling them slowed the generator. One disk machine of 52 answered in 47 ms instead of 13, and every walk waited for it. Copying its data away under load slowed the generator to 2 blocks/s for six minutes.
- The scan is not the longest part of the check. It read 585 GB in 16 minutes, while the model summed the generated balances for about 26 on one core.
