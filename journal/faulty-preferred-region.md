# A faulty preferred region

## Problem

A region with under a third of the power gets 63 of 64 first turns. Two defenses assumed that turns are drawn by power.

- **Reports are transactions**, so the region omits them too. In the simulator, with five of 16 validators and 1 s blocks, no payment settled in 40 s. With 100 ms blocks, the slowest took 12 s if the ranges were omitted, and over 29 s if they were named and excluded.
- **The measured timeout** took nearly all of its samples from the region. Proposals that came 7 ms later at each height were not reported on three of four seeds. They lifted the budget of round 0, and an abandoned outline then caused a gap of 5.1 s.

## Options against censorship

| Option | Result |
|---|---|
| The whole set at every eighth height, or every few seconds | Rejected: over 1% of the receipts would then have a distant proposer, which decides the p99 (argued) |
| A validator that sees omissions ranks the whole set | Rejected: one that errs alone awaits another proposer, and stalls an exact quorum |
| Time out only if the own report is omitted | Rejected: suspending a region takes a turn for each member, and short blocks yield no reports |
| Resubmit an overdue transaction, and require it in the block | Rejected: that reveals the sample, and the proposer includes only it |
| **Time out of round 0 while a secret sample is overdue** | Chosen. It needs no message and no agreement, and nothing happens without a preference |

With three faulty validators of ten and four seeds for each case, the slowest receipt is 3.8 to 4.4 s if the ranges are omitted. If they are excluded, the origin's next copy can miss the standby's block. With one standby's block for each sample that took 6 to 14 s. With two it takes about 4 s, and took 9.2 s in one of eight runs.

A sample is overdue only after blocks with room for twice the backlog. No validator timed out in twelve simulated runs of 10 or 15 validators on overloaded processors or narrow links, or at 60,000 tx/s, in some of which receipts took 17 s.

With a preference, only heights that reached the leaderless round now lift the budget. The same attack then causes a gap of 2.4 s. A network that is too slow for the budget commits more empty blocks with a preference than without; that was not measured.

## What remains

- A region that omits few transactions is rarely sampled, and a faulty second region supplies the standby. Both wait for every 64th height.
- With short blocks, tips reach a proposer too late to hold it to them, so omissions suspend nobody.
- The reporter's usual duration still follows the region, so a gradual slowdown is not reported.
- The region can keep the block time up to 10 s off, as any one proposer can for its own block.
