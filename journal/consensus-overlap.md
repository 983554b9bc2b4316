# Heights that overlap in consensus

## Problem

A proposer waits for its parent's commit, which takes about 250 ms between five regions. A shorter interval therefore gains nothing: five validators had a p99 of 601, 622 and 642 ms with intervals of 250, 220 and 190 ms, one run of 25 s each. The goal of 0.5 s needs blocks that are proposed before their parents are decided.

## Experiment

`experiments/overlap` runs four designs under the voting rules of Simplex, on the ledger's transport with signed votes. They differ in how far the parent must have progressed.

| Design | The child is proposed after | It is prevoted after |
|---|---|---|
| `serial`, as in the ledger | The parent's decision | The same |
| `chained` | A quorum of prevotes for the parent | The same |
| `optimistic` | The proposer's own prevote for the parent | A quorum of prevotes |
| `full` | The proposer's own prevote | The voter's own prevote |

    go -C experiments/overlap build .
    overlap run --hosts HOST,HOST,... --machine-index INDEX --start-time START \
        full/500ms/none serial/200ms/none optimistic/100ms/silent > INDEX.json
    overlap merge *.json

Fifteen validators ran on five machines of 2 cores with the reference round trips, at 3,000 tx/s for 20 s. `merge` checks that all committed the same chain. Each figure is the p99 of one run in ms. The two proposer faults occur every 10 s.

| Design | Interval | No fault | Silent proposer | Proposal reaches half | 4 of 15 down |
|---|---|---|---|---|---|
| `serial` | 250 | 604 | | | |
| `serial` | 200 | 577; 587 | 805 | 834 | 723 |
| `chained` | 160 | 542; 545 | 811 | 850 | 631 |
| `optimistic` | 160 | 507 | | | |
| `optimistic` | 100 | 446; 453 | 783 | 824 | 530 |
| `full` | 250 | 642 | | | |
| `full` | 160 | 500 | | | |
| `full` | 100 | 443; 445 | 776 | 788 | 529 |

The first row agrees with the ledger's 601 ms on the same machines. Otherwise the experiment favors every design: a delay of 10 ms stands for execution and fsync, there is no client, no proposer equivocates, and a node sends all of its uncommitted transfers to each proposer.

Blocks are sent whole, not streamed. On new connections that caused timeouts, so the first variant of each run had a p99 of 2.6 to 2.7 s and is not in the table. With 1 s blocks, `serial` and `full` both collapsed (infinite and 7.2 s), probably for the same reason. On simulated links the two are equal at 1 s, which a test asserts.

## Decision: not shipped

- **The default gains nothing.** With 1 s blocks the parent is decided long before the cutoff.
- **The goal needs about 100 ms blocks, which 150 validators of 2 cores cannot afford.** They use 0.29 core with 1 s blocks and 0.8 with 250 ms, or 170 ms of CPU time per height. That extrapolates to 1.8 cores at 100 ms. At 160 ms it is 1.2 cores, and the fleet's p99 is 50 ms above that of five validators, which gives an estimated 0.55 s.
- **One failed proposer in 10 s removes the gain**, because the timeout then sets the p99.
- **It changes what safety rests on.** A failed slot is skipped, so a block can be committed through its descendant and lack a certificate of its own, which released clients need for a receipt. The signing record and the restart fence also assume votes at one height.

We expected the early prevote of `full` to be necessary, and a half-delivered proposal to cost it more. Neither is true. The early proposal gives nearly the whole gain. If sets of about 15 validators need 0.45 s, build `optimistic`.
