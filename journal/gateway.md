# The gateway

Banks write Java, had to pack transactions by hand, could not verify a receipt, and got opaque bytes from the block stream. An SDK for each language would repeat the logic that pays exactly once, so one service offers the Go SDK over HTTP. It stores nothing. The ledger's records sufficed for that, and no rule was added.

## What "failed" means

A receipt with `insufficient_funds` covers one transaction. A copy that was killed may have signed another for the same ID, which stays valid for two minutes.

| Option | Result |
|---|---|
| Report the failure, and leave the ID open | With this build, `TestGatewayCopiesAgreeWhileTheyAndTheirNodesAreKilled` found a debited ID that a client had been told was failed, in its first run of about 700 answers. |
| Report it as not final, and offer a cancel | Correct, but the obvious program is wrong, and ISO 20022 has no such rejection. Not built. |
| **Cancel the ID, then report** | A failure takes two blocks and a permanent record, and a repetition no longer learns the first cause. |

The first version also canceled after the refusal `unknown_sender`. That is one node's claim, so a faulty node could have ended any payment for good. The gateway now first proves that the balance does not exist.

`unknown` has the HTTP status 202. A 504 would make more clients repeat by themselves, but generated clients raise it as an error, which programs book as a failure.

## Reads at another copy

A payee's copy may trail the payer's by milliseconds, and would deny a hold that exists. Each copy follows the headers, and repeats a read that found nothing after the first block that is no older than the request. Only negative answers wait. A `min_height` on every request would leave that to each program.

## The feed

- **Long polling**, because every standard library has it, and a page with its cursor is the unit that a bank commits.
- **A cursor counts all events that a transaction can have**, so it is valid at a copy with other accounts.
- **Whole blocks by default**, because a node can omit an entry of its index. `--use-index` merges the statements of several accounts, which the SDK could not.
- **One shared stream**, which starts with the first reader and stops two minutes after the last. It also supplies the terms of recent holds, so a settlement reads nothing.

The age of a reservation's block when the payee's program had its event, with 3,000 holds a second and all processes on three cores, fell from 405 ms to 254 ms at the median. Three changes did that, and were not measured apart: a filter by type (a settled hold has three events on each side), the conversion on all cores, and addresses and amounts without `fmt`.

## Statements without stored proofs

`reconcile` needs a proof from before the period. The gateway proves the current balance and subtracts the movements since, so an old period costs every block until now. A cursor with the running balance would allow pages, but the client could not be told that it is wrong. So the entries are streamed, and the balances come last. On three shared cores, 50,000 entries took 1.3 s and a peak of 94 MB, and 500,000 took 6.7 s and 107 MB.

## Where a payment's time goes

A profile of 10,000 payments a second, in µs of the gateway's CPU time for each:

| | Single, 2 HTTP/2 connections | Batches of 200 |
|---|---|---|
| Signature, which is the limit | 15 | 17 |
| The rest of the SDK's call | 28 | 16 |
| Validation, JSON and the handler | 43 | 17 |
| HTTP/2's connection loop and flushes | 73 | |
| Garbage collection, scheduling, receipts and the rest | 58 | 30 |
| Total | 217 | 80 |

The worst gap was 26 µs in `net/http`'s write scheduler, which scans every open stream of a connection for each frame. With 20 connections in place of 2, a payment took 189 µs in place of 222, and the p99 fell from 1,299 to 1,094 ms. The server therefore allows 1,000 streams, not the 10,000 that I first chose. What remains is spread thin: each payment has a goroutine, whose stack the collector scans for a second. `SubmitAsync` would avoid that, at the price of a second copy of `PayOnce`.

An unbounded HTTP/1.1 client opened 10,000 TLS connections a second until both sides had no descriptor left, and the gateway could not reload its tokens. It now reserves 1,024. A pool of 15,000 connections works.

## Holds between two gateways

`bench-gateway reserve` and `settle` send 3,000 holds a second through 25 validators in five regions, on one machine with the reference round trips and an MTU of 1,500. Each gateway lists three nodes of its region, and us-east proposes. The time runs from the scheduled request until the payer's program has the event `hold_settled`. The aim is a p99 of 3 s with blocks of 1 s, and of 1.4 s with blocks of 100 ms.

### With a check, on a machine of its own

The history checker first reported `unsent_transaction` in every run, because no history lists a gateway's transactions. With `--external-id-prefix`, it verifies and replays them, and compares every validator's state with the result. It does not see the gateways' answers: the benchmark checks that each hold is reserved and settles once. The benchmark now repeats a write after `unknown`, as the manual prescribes, and counts the time.

These are all six runs of 3727cf5b, of 15 s each, on 32 virtual cores of an AMD EPYC. None had a violation, a repetition or an unsettled hold. Times are p50 and p99 in ms.

| Blocks | Payer, payee | Sent | Withheld cores | Reserved | Block's age at the payee | Settled |
|---|---|---|---|---|---|---|
| 1 s | us-east, eu-central | batches | 0.3 | 831; 1,385 | 465; 655 | 2,030; 2,668 |
| | | alone | 0.2 | 840; 1,348 | 444; 628 | 1,924; **2,985** |
| | asia, eu-west | alone | 0.0 | 969; 1,468 | 416; 602 | 2,074; 2,638 |
| 100 ms | us-east, eu-central | batches | 10.2 | 387; 623 | 317; 647 | 957; **1,594** |
| | | alone | 0.1 | 279; 357 | 237; 270 | 720; 838 |
| | asia, eu-west | alone | 0.4 | 430; 539 | 233; 304 | 866; 1,026 |

Five runs met the aim, one of them by only 15 ms. The sixth missed it while the host withheld a third of the cores. Nothing in the gateway's path had changed, so the gain is that of the quieter machine and of the changes in the lanes' admission, which were not measured apart. The guess that asia cannot reach 1.4 s was wrong. With blocks of 1 s, the p90 is 2.3 to 2.5 s, and the p99 depends on the few settlements that miss the next cutoff. Separate machines were not tried.

### Earlier, on overloaded machines

**No run met either aim, and none had an idle machine or a valid check.** These are all runs since the faster feed, of 15 or 20 s each, in batches unless marked. Times are p50 and p99 in ms. The machines were:

- A: 16 of 32 virtual cores, while the payments of docs/gateway.md took the others. The host withheld the number of cores in parentheses.
- B: all 32 of such a machine, with overlapping heights.
- C: 11 cores of a machine whose load average was 35 to 62, with overlapping heights except in the last row.

| Blocks | Payer, payee | Machine | Reserved | Block's age at the payee | Settled |
|---|---|---|---|---|---|
| 1 s | us-east, eu-central | A (4.5) | 1,681; 3% refused | 1,283; 2,220 | 5,091; 29% unsettled, incomplete check |
| | | B (5.9) | 2,429; 4,703 | 1,480; 2,195 | 5,867; 11% unsettled, incomplete check |
| | | C | 867; 1,512 | 509; 1,287 | **2,096; 3,467** |
| | eu-west, eu-central | B (4.5) | 1,045; 1,568 | 529; 946 | 2,671; 3,897 |
| | asia, eu-west | A (5.0) | 1,396; 2,038 | 981; 1,722 | 3,933; 5,813 |
| | | A (1.6), no batches | 1,199; 1,935 | 651; 1,201 | 2,793; 4,289 |
| | | B (7.1) | 1,239; 1,949 | 793; 1,240 | 3,247; 4,383 |
| | | C | 1,546; 3,424 | 1,068; 1,909 | 4,319; 5% unsettled |
| 100 ms | us-east, eu-central | A (5.1) | 1,388; 4,024 | 733; 1,278 | 3,590; 6,353 |
| | | B (7.7) | 728; 1,517 | 656; 2,775 | 2,294; 4,332 |
| | | C | 1,006; 2,746 | 852; 3,900 | 4,045; 7,069 |
| | eu-west, eu-central | B (5.8) | 453; 620 | 300; 474 | **1,036; 1,417** |
| | asia, eu-west | A (3.5) | 739; 1,788 | 468; 894 | 1,744; 3,088 |
| | | A (1.2), no batches | 654; 906 | 407; 579 | 1,432; 1,944 |
| | | B (7.2) | 2,126; 5,553 | 941; 1,924 | 4,990; 1.5% unsettled |
| | | C | 664; 914 | 403; 754 | 1,509; 2,125 |
| | | C | 635; 878 | 388; 606 | 1,387; 1,821 |

An unsettled hold met `overloaded` at a node, and the benchmark then repeated no request. Before the faster feed, us-east and eu-central took 3,710 and 5,197 ms on C with blocks of 1 s. Without delays, two validators and both banks on three shared cores took 1,779 and 2,352 ms.

What seemed to stand in the way:

- **With blocks of 1 s, the limit is about 2.3 s**: a wait of up to 1 s, one more block, and a commit of 0.23 s. It holds only if the settlement makes the very next cutoff. A block commits after 0.3 s, but the payee's program had it after 0.5 to 0.8 s in the better runs, and must then sign 3,000 settlements at once and get them to the proposer. Each miss costs a second. The 0.2 to 0.5 s between the commit and the event are the download of the whole block, its verification, the conversion and JSON, which run one after another and were not timed apart. Converting parts of a block as they arrive is impossible, because only the whole block verifies. The statement index would shorten the download only for a bank with a small share of the block.
- **That burst meets the origin's flow control**, for which the report shows 6 to 41 refusals a second in five of the eight runs with long blocks. The SDK repeats them a second later.
- **With short blocks, distance decides.** A reservation from asia takes 0.65 s at the median, and the flow has two such steps and two deliveries, so that pair cannot reach a p99 of 1.4 s with proposers in us-east.
- Each gateway needs 0.5 to 0.9 cores on average, but all of it just after a commit, when the 25 validators on the same machine are busiest too. Separate machines would show how much of the miss that is.

## What an independent review found

`TestGatewayAnswersMatchTheChainAcrossKillsPausesAndFreezes` races payments, holds, cancels and returns at three copies, and compares every answer with the blocks. About 3,400 answers in three runs had no wrong status, and the feeds and statements were complete. The defects came from reading the code, except the last:

| Defect | Change |
|---|---|
| The SDK returns the first node's refusal, so one faulty node blocked every payment: each repetition went back to it. | `Config.ConfirmsRefusals` asks every healthy node. It is off for other programs, which can select a node and expect a quick refusal. |
| Any token could read the terms of any hash-locked hold from the errors of a settlement, and a limited one could settle it. | The caller must be a party, or have the preimage and no limit, before any other check. |
| A limited token could tell which IDs another account had used, from a status as a payee, and whom they had paid, from the error of a return. | One answer for all of them, as at a node |
| Idle connections without a token filled the limit. | The oldest of them is evicted. The node's limiter was not reused, because it depends on the node's budgets for each client. |
| A copy whose own stream met a pruned block answered `pruned` to a recent cursor. | `unavailable` |
| Pages of events for slow readers had no bound. | A budget of events |
| A hold with an ID that was paid before the migration stayed `unknown` forever. | `conflict` |

With a paused validator and 20,000 payments a second, the gateway had 2.9 GB at its 100,000 requests. That is the goroutine of each payment, and was not reduced.

The HTTP/2 run that left 2% without an answer was most likely the benchmark's client. With `StrictMaxConcurrentRequests`, Go 1.26.8 and a plain server that allows 1,000 streams and takes 1 s, 289 of 1,900 concurrent requests and 999 of 2,500 had an answer after 15 s. With a semaphore in its place, all had one within 5 s. The run at 10,000 a second was not repeated.
