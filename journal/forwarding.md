# Getting every transaction to its cutoff

## Problem

A transaction that misses its cutoff waits a whole interval, so the p99 exceeds 2 s as soon as 1% miss. At 20,000 tx/s on the reference fleet the median machine had half a core to spare, yet the p99 was 3.2 s. Stage histograms could not show why, because they average over heights. A temporary build logged each validator's timeline for each height, with the number of its transactions that the block left behind. It showed five causes.

| Cause | Evidence | Change |
|---|---|---|
| A slow proposer closed its block at the limit of 12,000 unverified transactions | Blocks of 11,975 to 11,999 among blocks of 20,000 | What is due at the cutoff is sent as verification proceeds. The limit is 24,000 |
| Last batches had a fixed margin of 20 ms | Too much at low load, too little on a busy machine | A margin of 5 ms. The proposer waits up to 80 ms while senders of over 5% of its draft owe their last batch |
| A node that lagged in execution forwarded to a proposer that had closed | See below | It follows the network's cutoffs, up to two heights ahead |
| A lagging node timed an outline by when it processed it | Its decisions all appeared 450 ms after the cutoff, which is `maxProposalDelay` | The arrival time is kept with the deferred message |
| The forwarding limit switched between a whole block and a share | Overload alternated between floods and small blocks | Twice the share, or one share under congestion, plus credit from the proposer |

Block time is now also corrected by the measured offset of the proposer's clock. The fleet's clocks agree too well to show a gain.

## Lagging nodes

25 validators of 2 cores in five regions, 30 s, one run a row. The last column counts transactions that were forwarded for a block and are not in it.

| Code | tx/s | Proposer's wait, median | p99 | Left behind |
|---|---|---|---|---|
| The proposer waits for last batches | 24,000 | 67 ms | 3.14 s | 4.5% |
| Lagging nodes follow the network's cutoffs; [hinted signatures](signature-verification.md) | 24,000 | 4 ms | 1.86 s | 0.16% |
| The same, with the new [state store](cold-state.md) | 24,000 | 4 ms | 1.66 s | 0.02% |
| | 40,000 | 27 ms | 3.20 s | 3.6% |

Waiting was expected to cure late batches. Alone it did not: one machine that lost a third of its CPU time to its host was late by far more than 80 ms, so most proposers waited in full and for nothing. In the last row that machine owned 88% of what was left behind, which led to the fourth cause. With all five changes, 150 validators left 0.27% behind at 30,000 tx/s.

The second row holds two changes. The simulator isolates the first: when every fourth commit of one node takes 1.2 s, it forwards 15 of 1,186 transactions twice, and 87 without the change.

## Credit

| Option | Verdict |
|---|---|
| No limit until a full block is seen | At the start of an overload 150 nodes each send up to a block |
| A share that follows recent blocks | A node that inherits a dead node's clients needs about eight blocks to reach its new share |
| Infer the draft's size from the segments seen | A slow proposer looks empty, and is flooded. Rejected by reasoning |
| A share, plus credit on request (chosen) | A proposer grants one block in all. A sender asks once it needs half of what it has, so the credit arrives before it is used |

In the simulator, 8,000 transactions at one idle node of 16 enter one block; without credit the largest block has 5,000.

## Holding the next block's segments

The next proposer used to stream from its first wave of batches, 200 ms after the current cutoff. Validators postponed verifying those segments, but relayed and decoded them while they executed the current block. It now waits until it has prevoted, which moves that work into the voting phases.

One run on 150 validators at 32,000 tx/s alternated every five heights between this change with [near relays](relay-sampling.md#near-relays) and neither:

| Time from the cutoff, ms | Executed, median and p90 | Decided, median and p90 |
|---|---|---|
| Neither | 393, 559 | 563, 676 |
| Both | 343, 468 | 512, 555 |

Shards completed only 12 ms sooner, so about 40 of the 51 ms come from holding.
