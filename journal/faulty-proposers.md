# Suspending proposers that waste their turns

## Problem

A validator that votes is live, so it keeps its turns whatever it does with them. With 8 of 25 faulty, 1% of the heights begin a run of four faulty proposers. Even punctual empty blocks therefore give a p99 above 4 s.

Three constraints apply. The next proposer must be known before the current block commits. A header holds no round, because a locked block may be proposed again. Faulty validators must not be able to exclude the correct ones.

## Where the evidence comes from

| Option | Verdict |
|---|---|
| The header: suspend the first rank whenever another validator proposed | Needs no new input, but sees neither late nor empty blocks. It suspends every restarting validator, and a faulty proposer can make its successor look dead by withholding a block from it |
| The next proposer names the culprit, and voters check that | Voters measure differently, so each doubtful case fails a round |
| Each node skips the proposers that it distrusts | Nodes then disagree on the proposer, which fails rounds too |
| Validators submit reports as transactions (chosen) | Changes no header or message, never fails a round, and costs nothing while no turn fails |

Only the last was built. A suspension starts three heights after its deciding report, because a lagging node forwards up to two heights ahead.

## How many reports

With more than a third, the faulty validators and one correct node with a bad link could suspend anyone, and the fleet always had such a node. With more than two thirds, one silent correct node would protect every faulty proposer. More than half leaves a sixth of the power as margin on both sides. The price is that a proposer may omit the transactions of a minority.

A suspension is measured in turns, 16 at first, because a validator's turn comes once in n heights. One that waits until its record is forgotten wastes one turn in 80. Suspended validators rank last instead of leaving the ranking, and hold at most a third of the power, so no sequence of reports costs liveness.

## Who is accountable

We began by reporting the proposer that a node expected. Thinking through attacks, and then 60 random Byzantine schedules that counted suspensions of correct validators, changed that four times.

| Attack | Change |
|---|---|
| The first rank shows its offer only to the second, which then stays silent while all others wait for it | Only the first rank is accountable, also for its substitute |
| A faulty block of round 0 decodes for only some validators, and the correct proposer of round 1 builds on it | Later rounds are not judged |
| Faulty validators send their precommits to only some nodes, so the others decide a second later | The measured time ends at the node's own precommit |
| After a late block, nodes disagree on the next cutoff and see their transactions omitted | The next turn is excused, unless it fails |

The third attack exposed an older defect. A node that downloaded the decided block judged itself as lagging, and withdrew for 30 heights: 13 of 25 did so at one height. Lag now excludes downloads and late deliveries.

With these changes, the 60 schedules suspended faulty validators 67 times and correct ones twice; we did not trace those two.

A review then found three more ways to suspend a correct proposer.

**An early outline.** The next cutoff follows from the arrival of the outline, which its proposer controls for each recipient. Sent early to all but the next proposer, it made that one seem late. Sent early to that one alone, it made it seem to omit transactions. In 12 runs of 60 s with 4, 7 and 10 validators, correct validators were suspended in 8. With this and the next change, and with vote repair, they were in none. We considered keeping the own schedule against a deviating cutoff. Then one correct proposer no longer realigns all nodes, and faulty ones can drive them apart in small steps. The schedule therefore stays as it was. The judgment and the timeout allow for any cutoff that a correct proposer can have, at the price that a faulty one may be late by one more decision time.

**A first rank that returns.** A validator that missed the parent's vote is skipped, and becomes live again by prevoting its substitute's block. Slower nodes then stopped verifying that block, and the round failed. An accepted proposal now stays accepted for its round.

**Many signers.** The bound on a forwarder's unverified work counted transactions. With 16 invalid signatures each, at the measured 58 µs, that is 7.4 s of CPU time at every validator. It now counts signatures, which leaves 0.46 s for one forwarder and 1.4 s for all. These figures are calculated: the simulator has no cost for signatures.

The same review timed a block of 131,072 false reports from 49 of 150 validators at 2.5 s, because each copied the record. With ascending heights for each reporter it takes 0.08 s.

Two cases remain. A flood that is aimed at one proposer can make its block late on slow machines. And if a correct first rank is absent, or a height behind, and its round goes wrong, it is suspended. Nodes cannot tell it from a faulty one that pretends to be absent.

## Results in the simulator

25 validators in five regions, 100 tx/s, 180 s, one seed a cell. The 8 faulty ones also withhold shards and report every correct proposer. The figure is the p99 after the first minute. Both columns have the [new limits](flow-control.md), so the difference is the suspension alone. The runs precede the last three changes above, except that the last cell was repeated after the fix of the lag.

| The faulty proposers | Version 3 | Version 4 | Faulty and correct ones suspended |
|---|---|---|---|
| Let their round fail | 8.7 s | 4.0 s | 8, 0 |
| Propose 1.2 s late | 2.7 s | 1.8 s | 8, 0 |
| Omit all transactions | 4.2 s | 1.7 s | 8, 0 |
| Do both | 8.4 s | 3.1 s | 8, 0 |
| Offer to a third of the validators | 6.7 s | 1.4 s | 8, 0 |
| Omit a third of the senders | 3.1 s | 3.2 s | 0, 0 |
| Send each message to a random half | 6.9 s | 3.0 s | 8, 0 (before the fix of the lag: 2 correct) |

A proposer is suspended only after it has wasted a turn, and after one minute each has had none with a probability of about 13%. One such late first turn is enough to put the p99 above 2 s.

On real processes, `VALIDATORS=25 benchmarks/flow_control.sh faulty` runs two of each [faulty build](../docs/devnet.md#faulty-proposers) at 3,000 tx/s for 120 s. On [one machine](flow-control.md#real-processes), the p99 after the first minute was 10.6, 6.6 and 12.2 s with release 3, and 1.06, 1.07 and 1.50 s with release 4, which refused nothing.

We planned to forward twice, to a distrusted proposer and to its successor. Adding a delay of 500 ms to the omission of a third raised the p99 by only 0.03 s, so we did not build it.

## Reports that one incident cannot provoke

In the simulator, with seven correct validators, each of four causes suspended one: a client's expiry of 301.9 s, which nodes admit and blocks may not yet hold; partitions of 2.5 s; 450 ms more delay at one validator; and a slow substitute for a stopped one.

| Option | Verdict |
|---|---|
| Delete `late_block` and `omitted_transactions` | Punctual empty blocks then keep the p99 at 4.2 s, as in the table above |
| Acknowledge each batch, and report only acknowledged omissions | A faulty proposer acknowledges nothing |
| Report a first failure only if the heartbeats had no gap, and otherwise the second | Proposers without heartbeats got two turns, and the p99 of the suspension test rose from 1.4 s to between 2.2 and 5.7 s in three of five cases |
| Also accept other evidence that no delay can produce (chosen) | A prevote that precedes its sender's proposal, and an invalid block. The test's p99 is 1.35 to 1.39 s in all five |

A proposer that stays silent for its turn cannot be told from one behind a partition, so it gets a second chance. Clearing that after one good turn would let it waste half of its turns, so it takes four. Transactions that the block could not hold are not counted, batches are taken to have been as late as the outline was, and the first rank answers only for a round in which it acted or nobody did. The four scenarios now suspend nobody.

Real processes then showed a fifth cause. With 8 of 25 faulty at 1,000 tx/s, the relays of a small segment were sometimes all faulty. They prevoted, and so became the holders from which the others pulled it in vain. Four rounds of correct proposers failed, three of those were suspended, and the p99 after the first minute was 3.0 and 3.6 s in two runs. The second pull now goes to the proposer, and a block whose data is still missing is no conclusive failure. One further run had a p99 of 1.02 s and suspended only faulty validators.

## The cost of a report

Each report copied and scanned the whole record. A third of 1,000 validators can put 21,645 valid reports in one block, which took 2.95 s. A limit for each block would have needed a new protocol version. `election.Tally` instead indexes the record by reporter once per block and writes it back at the end, with identical results: `go test ./internal/ledger/election -bench Tally` takes 7 ms for those reports. A test compares it with the specification's steps over 5,000 random blocks.
