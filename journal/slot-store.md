# A measured lower bound for the slot store

[branch-overlays](branch-overlays.md) rejected a store of fixed slots by arithmetic. `experiments/slotstore` now runs its data path: slot hashes and deltas in memory, direct reads of unpadded slots, their verification, the update to the root, a sweep, and writes of the journal's size. It has no cache, prefetch, views, key search, splits or recovery, so a real store would cost more.

Both ran on the same three machines of two cores, with about 250 million balances and 20,000 uniform transfers per block. Each cell is one run.

| | Pages, aged | Slots |
|---|---|---|
| µs of CPU per transfer | 60.0; 55.9; 44.5 | 24.0; 24.9; 17.5 |
| Transfers/s | 21,500; 22,600; 28,000 | 33,500; 32,600; 43,400 |
| KiB read; written per transfer | 7.7; 1.9 | 8.0; 2.4 |

So the earlier guess, that slots would halve the store's CPU time, holds. A validator would fall from 70 to about 40 µs per transfer, if the missing parts cost little. Slots have no walk, no branch to change and no savepoint.

The pages stay, because they hold the bursts of 10,000 tx/s with a core to spare, need no migration, and get slower instead of failing when memory is short. Slots are the next step if two cores must hold over 20,000 cold tx/s. A third core is the cheaper one.
