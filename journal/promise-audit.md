# Audits of the promises

## Problem

The five promises had been tested by their authors, with timed faults on correct binaries. Nothing had run a faulty build, a fence override or a second process. This audit was done by a model that had written none of the code. It listed the promises of `docs/promises.md`, `docs/api.md` and `docs/sdk.md`, read the replica, node and client for ways to break each, and checked recorded histories against them.

## How faults get into a process

| Option | Result |
|---|---|
| Hooks in the node | Rejected: releases would contain them. |
| A test-only main package | Can replace the rules, but not votes, proposals or the clock. |
| An overlay that replaces source lines | One build for each fault, and it breaks with every edit of the replica. |
| An overlay that renames a method and adds a wrapper (chosen) | One build; its file name selects the fault. It depends on a few signatures, and still compiled after proposing was rewritten. `go vet` does not see these files. |

Timed scenarios would have needed guesses such as "the upgrade is scheduled by 8 s", which fail on a busy machine. A test now applies each fault when the network reaches a state, the load runs until the test returns, and the checker judges the whole run. Expected reports are matched by the test, so the checker has no list of tolerated violations. The first 26 tests took 213 s on two shared cores.

## Findings

| Defect | Found by | Fix |
|---|---|---|
| After an override, a validator prevoted another block in a round whose prevote a peer had just returned to it. | Reading; reproduced with a mock peer | It first times that round out. |
| A proposer that disputed its own block of duplicate IDs made the next proposer exit. | Reading; the simulator found and fixed it first | Invalid payloads are not reused. |
| One validator could fill every proposer's draft by size, or by count with signals. | Reading | Shares of the size, and two prioritized transactions for each sender. |
| A release that diverged while catching up named no key or value: peers kept the effects of 3 blocks. That is when a new release first runs. | Reading; reproduced | Up to 64 blocks or 40,000 transactions are kept. The memory cost was not measured. |
| A peer could falsify a report's remote value, because the digest covers only differences. | Reading | The values before must equal the local ones. |
| A reconnected node counted as current before any peer had stated its height. | Reading; not reproduced | Only peers with a status count. |
| A wiped validator with a third of the power stayed `starting` and did not say why. | Reading; reproduced | The reason names the signing record. |
| The SDK gave no answer until the expiry if a node died with a copy, another answered `feature_not_active`, and the feature then activated. | Random scenarios: 2 of 720,542 lines | It submits again. |
| Once receipts left before the block log's fsync, the same node refused the credited account with `unknown_sender`. | Reading; reproduced with a slow log | A refusal waits for the acknowledged height and is checked again. |

## Random scenarios

Six runs of 80 s used 7 validators, 1,500 tx/s, 500 ms blocks and two rolling upgrades, with overlapping kills, pauses and partitions of up to all validators and lost disks on two: 352 events. The checker found no violation in 720,542 lines and 3,781 reads. It permits an unanswered line, so the SDK's defect showed only in the outcome counts; the tests require an answer to every line. After the fix, the two affected scenarios ran again with every line answered.

In one run, 35,000 transactions or so waited through a 22 s outage. Three heights then committed empty, and transfers settled 9 s after the first of them. That kept the promise, but not its purpose. The block limit and forwarding have since been reworked; this backlog was not measured again.

## Wrong guesses

- The first override test wiped the likeliest proposer and passed without the fix: a restarted validator does not propose for two heights. Only a mock peer that offers a second proposal showed the defect.
- The late-round test dropped a validator's outgoing votes. That validator still counted them itself and completed a certificate in round 2, so the height was not stalled. The fault now signs no prevote; the assertion is unchanged.
- The overload test saw 350 pending transactions against a bound of 200 after the admission limit gained a floor of 36,000, which the reduced blocks did not scale. The faulty build now scales it; the bound is unchanged.

## Not covered

Killing a process drops no unsynced write. A file size limit stands in for a full volume. Overload ran for 8 s against reduced blocks, not for minutes against real capacity. Faulty builds are all of the latest release.

## The second audit

Another model that had written none of the code wrote 45 traces and scenarios from the file formats alone, with 1.3 million lines in all. They had 1 to 20 validators, uneven power, downgrades, wipes and restores, partitions of a third and of half, overlapping events, invalid amounts, new accounts and resubmissions. A separate script replayed each history on its own ledger and compared it with the report. It found no wrong result or lost receipt that the checker had missed. All runs were on loopback, at load averages of up to 115 on 8 cores, so no latency from them counts.

| Defect | Found by | Fix |
|---|---|---|
| Wiped validators completed each other's handshakes at height 0. With more than two thirds wiped they were fenced only to height 2, and could have built a second chain without an override. | Reading; the low fence was reproduced, the fork was not | A wiped node answers only after its own handshake. |
| A new key that loaded a snapshot or a backup was marked stale, so it was fenced when it joined. Adding a third of the power that way would have halted the network. | Reading | Heights before the key joined do not count. |
| `expired` was one node's claim if no other was healthy at that instant. | Reading | It needs two nodes, or the outcome is unknown. |
| `config.toml` was rewritten in place without fsync. | Reading | An atomic write. |
| A power loss erased the runner's observations since its last event, and with them any crash or stall. External partitions turned the liveness check off. | Reading | It saves at each change and during a stall; `merge` takes the partitions. |
| A heal after 25 s took 5.1 s to the next block. The proxy had kept every abandoned dial, and delivered them together. | A scenario | It drops them, as a network does. The same heal then took 2.1 s; one run each, under different load. |
| False `feature_gate` violation: a line waited at a paused node until its feature activated. | Reading; reproduced | The history records a withheld refusal. |

### Options

- For the handshake, a flag in the reply would have changed the wire format. Silence from every stale node gains no guarantee, because a restored node answers before it learns that it is stale. Silence from wiped nodes costs no liveness: the quorum that must answer is the one that must commit the fenced heights.
- The SDK could prove `expired` from the blocks of the validity window, as payment batches do. That is up to 900,000 transactions at 3,000 tx/s, too many for one call.
- The SDK could return `feature_not_active` without waiting for a silent node. The copy there could then execute after the client had paid another way, so the checker was corrected instead.

### Review of changed tests

| Change | Verdict |
|---|---|
| The simulator excuses a formerly Byzantine host at a height with a forged vote. | Justified, but one host's vote excused all such hosts. It is now recorded per host; 400 new schedules passed. |
| The overload test's build replaces the uncongested admission limit. | Weaker: it would pass if congestion were never detected. A unit test now covers that. |
| That build also holds its block limit, and the test asserts it. | Stricter. |
| The test of a client that does not read dropped its in-flight limit of 10. | Weaker: leaked quota went unnoticed. It now refills the whole quota, and fails with a leak of one entry. |
| The rate test sends its 100 requests concurrently. | As strict, but either form needed only one refusal. It now bounds the requests served. |
| The batching test allows 8 more requests for 2,148 transactions, and the admission test expects three shares instead of two. | Each is the exact bound of the new design. |
| The simulator excuses only votes that a backup lacks, and only such a vote in a reply ends the excuse. | The first is stricter. The second is weaker but justified: a returned vote that the disk holds reveals no restore. |
| The concurrent verifier test used a cache of the full size. | Weaker: nothing was evicted. It has a small cache again. |
| Branch memory had to be under 2% of the entries; then branches only had to be half full. | Weaker, because the design changed: frames take 3.8%, and the cache limit now enforces 2%. The test bounds them at 4%. |

### Left open

- An outline's transaction count is unverified. Verifying it gains nothing: a proposer can shrink the next blocks just as well by letting a real block of 500 transactions fail.
- With 1 MB/s of ingress the simulator's overload scenario no longer failed on a block gap, but a transaction waited over 20 s. The block limit oscillated: 1,116 committed, 6,762 failed, then an empty block. Limiting its growth to a half per block passed that one run; its cost at real capacity was not measured here.
- A restored validator with more than two thirds of the power counts itself as a quorum. In one run it stopped as `duplicate_key`; it could as well have forked.
- An invalid transaction whose first node died had no answer until it expired: 45 of 216,000 lines in the 16 random scenarios. That is [fixed](client-streams-and-failover.md#when-a-refusal-is-the-result) for the refusals that the client can prove.

## On the reference fleet

150 validators on releases 9f9014f, 477e5bf and the code of dc32ad4 ran for 20 minutes at 3,000 tx/s with two bursts of 10,000 and a full rolling upgrade. The audit's scenario added random kills, pauses, rollbacks, nine restores and four wipes. The machines supplied real partitions and power losses that dropped unsynced writes: eight on single validators, one on 50 and one on all 150.

The checker compared 4,440,590 history lines, 21,456 reads and the state at height 1,184, and found no promise violated and no line unanswered. It still failed the run as incomplete: one machine was withdrawn by its host, so only 149 of 150 chains were compared.

| Loss of the quorum | First block after it returned |
|---|---|
| Partition into halves for 16 s | 1.8 s after the heal |
| 50 paused | 1.1 s after they resumed |
| 50 killed | 3.9 s after their processes started |
| Power loss on 50 | 9.0 s after their processes started; 0.3 s after a quorum had recovered |
| Power loss on all | 5.9 s after the processes started; 1.7 s after a quorum had recovered |

After a power loss a validator replays up to 32 blocks with a cold page cache before it is online, which takes longer than the 5 s of the promise. The p99 was 1.54 s in the first 270 s and 1.70 and 1.65 s in the bursts. Around the outages 18,978 lines were refused as `unavailable` or `overloaded`.

## The fleet audit after the last fixes

The run was repeated on releases ec638b0, f6bfa20 and b011387 with the same load, a new scenario and trace seed 1799392605. It had 308 changes of release, 94 kills, 178 pauses, nine restores, four wipes, two partitions, and power losses: three on single validators, one on 50 and one on all 150. The checker compared 4,440,436 history lines, 21,241 reads and all 150 chains. It found no violation, and every line was answered.

A model that had written none of the code then judged the run from the summaries, the node logs and the regenerated trace, and agreed. The histories stayed on the client machines, so the comparison of single receipts and reads is the checker's alone.

| Promise | Evidence besides the checker's verdict |
|---|---|
| 1 | Each of the 1,165 heights has one hash. All 8,651 certificates in the summaries have at least 101 signers and their height's version. |
| 2 | All 150 restarted from the power loss at height 1,015, the last that a client had seen. The final balances of two validators, one wiped and one that lost power twice, equal the model's. |
| 3 | The blocks of all five clients equal the validators'. |
| 4 | With a quorum, the longest gap was 3.07 s. That needs none of the checker's allowances. |
| 5 | Versions 2 and 3 activated at heights 280 and 547, 24 s after the 125th validator had upgraded. Clients got `feature_not_active` for 32,951 lines; the trace has about 32,946 before the confirming blocks. No node reported a divergence. |

### Gaps and failed rounds

Five gaps exceeded 5 s, each without a quorum.

| Loss of the quorum | Trace seconds | First block after it returned | First transfers |
|---|---|---|---|
| Partition into 60 and 90 | 370.7 to 386.9 | 0.8 s after the heal was recorded | 1.5 s later |
| Power loss on 50 | 602.1 to 633.3 | 2.9 s after the 101st process started; 0.3 s after a quorum reported `voting` | 0.8 s later |
| 50 paused | 750.0 to 763.1 | 1.1 s after they resumed | 0.9 s later |
| 50 killed | 789.8 to 804.1 | 2.1 s after their processes started | 1.1 s later |
| Power loss on all | 1,042.3 to 1,052.8 | 3.7 s after the 101st process started; 0.2 s after a quorum reported `voting` | In that block |

The launcher takes about 2.5 s to start its node after a power loss. Counted from the first launcher's start, those two recoveries took 5.3 and 6.8 s.

The first four gaps account for eight of the 11 failed rounds: round 0 lacked a quorum, round 1 was past its deadline when the quorum returned, and the leaderless round committed an empty block. At heights 322, 890 and 903 the first-ranked proposer was paused within a second of the parent's commit. Round 1 committed each, after 2.3, 2.3 and 3.1 s.

### Warnings in the logs

- **20 `stopped voting`.** All were `unsupported_version`: 11 validators were still on release 1 at the first activation, and nine on release 2 at the second. Each voted within 5.3 s of starting its next release.
- **13 fences.** There was one for each restore and wipe, and none after a kill or a power loss. Each was 5 to 10 heights above the validator's last signature in any collected certificate, and its next signature was above the fence. Wiped validators replayed from genesis and voted 11 to 48 s after starting; the last replayed 867 blocks across both activations.
- **189 refused peer connections.** All were handshake timeouts during a pause, or during or just after a partition.

### Refusals

46,416 valid lines, or 1.06%, were refused, so the p99 of the whole run is infinite. The p50 was 0.89 s, the slowest receipt took 38 s, and the bursts had a p99 of 2.85 and 4.74 s with their paused proposers.

| Code | Lines | Sent at second | Circumstance |
|---|---|---|---|
| `unavailable` | 44,579 | 602 to 618 | The SDK's `RetryTimeout` of 15 s ended before the 31 s outage did. |
| `unavailable` | 1 | 140 | Its client was cut off with 30 validators for 20 s. |
| `overloaded` | 1,575 | 755 to 764 | The outage of the 50 paused validators, and its first blocks. |
| `overloaded` | 261 | 790 to 791 | The start of the outage of the 50 killed. |

The summaries count refusals by second and by code, but not by both; this assignment matches the totals of each client. The `overloaded` refusals break no promise, but the offered load was only 3,000 tx/s. The likely cause is that the reduced blocks after an outage count as congestion and lower the admission limit. The record cannot confirm that, and it is left open.

299 resubmissions were answered `expired`, which would invite a second payment if the original had executed. The checker found none of them in a block. The trace explains the count: 191 resubmissions repeat a line that was sent before its activation, after both that activation and the line's expiry, and an estimated 108 repeat an expired line that an outage had refused. The first prediction, 336, was wrong: a node checks the format before the expiry, so 37 got `feature_not_active` again.

The chain has 58 more client transactions than the original lines have receipts. They are refused lines that a resubmission settled in time.

### Not exercised

- Three releases at once: all validators ran release 2 before the first took release 3. The commits of releases 1 and 3 differ by only about 1,000 lines of Go.
- Byzantine validators, a divergence, uneven power, changes of the validator set, clock errors and full disks.
- Snapshot synchronization, a gap of 20,000 blocks, and a state larger than memory.
- A fence that delays a validator or needs an override: each had reached its fence by the end of its catch-up. Nor did a restored quorum fork.
- A power loss on all between a receipt and the fsync of its block. A power loss here kills the processes and drops unsynced writes; it reboots no machine.
- Sustained overload, API limits, payment files, statements, receipt files, mint and burn.

The record does not show whether `expired` came from two nodes, how long a refusal was withheld, or which answers the SDK rejected.

## The first fleet audit of release 4

A model that had written none of the code audited commit 3569905, with releases 2 and 3 at f6bfa20 and 64012a3. The main job kept its latency and no answer was wrong. One run broke the 5 s bound, and the loss of a third of the validators, the CPU use and one case of missing links missed their targets.

The fleet had 150 AMD EPYC virtual machines of 2 cores and five client machines of 8, in the five reference regions. Their speeds differ by up to a factor of two, and their tunnels use their own cores. Each run was made once, with the [fleet command](../docs/devnet.md#fleets) and `--accounts 10000000`.

| Run | Seed | Further flags |
|---|---|---|
| Upgrade | 5554657201 | `--validators 150 --operators 60 --rolling-upgrade --duration 8m --rate 3000 --bursts 2 --burst-duration 60s` |
| Faults | 1684152526 | A scenario, `--duration 240s --rate 3000 --bursts 1 --burst-duration 100s` |
| Links | 6219709866 | A scenario, `--duration 142s --rate 3000` |
| Pause, on release 4 and on release 3 | 6049033635 | A scenario, `--duration 36s --rate 10000` |

The faults and links runs added `--keyed-share 0.5 --resign-share 0.03 --cancel-share 0.005 --resubmit-share 0.005 --settlement-share 0.01 --overdraft-share 0.001`. Each group of 49 validators held the next proposers.

### Promises

Besides the checker, a script without product code replayed every client's record against the trace, on its own ledger. In the faults and links runs, each validator was also asked for a balance twice a second, without the SDK or `min_height`.

| Promise | Evidence from the upgrade, faults and links runs |
|---|---|
| One certified block per height | All receipts and summarized headers of a height have one hash. All 14,359 summarized certificates have at least 101 signers. Only the SDK and the checker verified signatures. |
| Acknowledged transactions survive and execute once | All 4,125,942 lines were answered. No transaction has two positions, and no position two transactions. The power loss on all validators lost no receipt. |
| At most one payment per key | 885,171 keys closed, and none of their 63,569 later payments and cancels moved money. |
| Reads are right and current | All 96,631 answered balances equal the replay at their height. None lacked a block that a client had seen more than 3.8 s earlier. Gapless streams are the checker's verdict alone. |
| A block within 5 s | **Broken once:** 7.0 s after height 119 of the faults run. |
| Activation without divergence | Versions 3 and 4 activated at heights 232 and 490. No line used an inactive feature, so that refusal was not tested. |

The script first reported 14 wrong results. It expected a second cancel to fail, but the specification lets it succeed. With that corrected, the same record had none.

### The main job

The main job's p99 was 1.41 s, with 1.42 and 1.45 s in the bursts and no failed round. Release 4 costs more CPU, as two windows of 28 s at 3,000 tx/s after the restarts show. Figures other than the p99 are medians over the machines.

| | Release 3 | Release 4 |
|---|---|---|
| p99 | 1.335 s | 1.364 s |
| Cores of the machine (target 0.45) | 0.41 | **0.57** |
| Cores of the node | 0.205 | 0.280 |
| Messages sent per second on the consensus lane | 298 | 607 |

The whole last phase, restarts included, took 0.66 core. By their interval, freshness probes and their replies account for 199 of the added messages. The rest were not identified. Periodic tasks such as the scrubs took 0.016 core.

### Faults

| Fault | tx/s | Longest block gap | Result |
|---|---|---|---|
| 50 paused for 20 s | 3,000 | 22.0 s | The p99 was below 2 s again 4 s after their return. No `overloaded`, but 1,375 lines ended as `unavailable`. |
| 49 killed for 13 s | 10,000 | 2.4 s | Slowest receipt 2.8 s, and 5.9 s at their return |
| 49 paused, 22 s after that return | 10,000 | **7.0 s** | Slowest receipt **21.6 s** |
| 49 cut off | 10,000 | 4.8 s | Slowest receipt **14.1 s** |
| 20 disks restored and two wiped | 3,000 | Under 1.6 s | p99 1.43 s. They voted after 26 s at the earliest, and five not within 43 s. |
| Power loss on all | 3,000 | 10.1 s | A block 6.0 s after the 101st process started, and 0.8 s after a quorum reported `voting` |
| Asia cut from both European regions | 3,000 | Under 1.6 s | p99 1.59 s |
| 10% of links cut and 49 killed | 3,000 | 3.6 s | p99 **3.19 s** |

The pause was then isolated, and run on both releases on the same machines. The failure fell on different heights, so the proposers differed.

| 49 paused for 13 s | Release 3 | Release 4 |
|---|---|---|
| Slowest receipt | 8.3 s | 11.0 s |
| Failed rounds | 1 | 2 |
| p99 from their return | 1.71 s | 3.22 s |
| Consensus lane of the median validator at their return | 38 KB/s | 4,054 KB/s |

### Causes

- **Catch-up is barely faster than the chain at 10,000 tx/s.** The killed validators needed a median of 16 s to vote after missing 13 s. Three were still catching up when the pause made them necessary for the quorum, which explains the 7.0 s gap. One still was at the partition.
- **Link states flood the network when validators return.** Verifying them and updating routes took 38% of the event loop, and the prevote stage rose from 72 to 1,005 ms. The suspected trigger, from reading only, is that 1.2 s of silence in a late round makes every link look missing.
- **The block after a failure can fail too.** In the isolated pause, four of the 101 remaining validators had not prevoted the backlog's block at the timeout.
- **A dead proposer's block did not reach everyone.** In the links run, 92 validators prevoted it and nine timed out without it. That one failed round accounts for the missed p99.
- **Redials are expensive.** A proxy accepts connections for a dead validator, and the resulting dials took 32% of the node's CPU.

One guess was wrong: that a majority had reported healthy proposers. In the logs that survived, every such proposer had been paused or killed. A healthy one got at most 63 of the necessary 76 reports.

### Not covered by these runs

The run for the highest sustained rate was dropped for the diagnosis. The power loss erased most of the faults run's node logs. The runs had no Byzantine validator, divergence, restored quorum, follower or cold state, and did not test pruning or API budgets at their limits.

## The fleet audit of release 4 after the last fixes

Another model that had written none of the code repeated the faults, pause and links runs on commit b48be59. That commit bounds the traffic of link states, limits blocks under a bare quorum, spreads the scrubs, and repeats fewer block requests. No run violated a promise. The loss of a third and one case of missing links still miss their targets, CPU use has not fallen, and the cause of the earlier 7.0 s gap remains.

The fleet again had 150 virtual machines of 2 cores and five client machines of 8 (AMD EPYC where sampled), in the five reference regions. They were new machines, whose speeds differ by up to a factor of two and whose tunnels use their own cores. Every figure comes from one run, so small differences between the audits mean nothing, and the gain of each fix alone is unknown. Flags and timing were unchanged. The seeds were 1221704553 (faults), 4830953943 (pause) and 6647166874 (links). The first launch of the faults run reached the machines after its start time, and was stopped before any client had recorded a line.

### Promises after the fixes

The checker found no violation, and the independent replay agreed.

| Promise | Evidence from the three runs |
|---|---|
| One certified block per height | Each of the 500 heights has one hash. All 14,432 summarized certificates have at least 101 signers. |
| Acknowledged transactions survive and execute once | All 2,206,537 lines were answered. No transaction has two positions, and no position two transactions. The power loss on all validators lost no receipt. |
| At most one payment per key | 885,000 keys closed, and none of their 63,865 later payments and cancels moved money. |
| Reads are right and current | All 98,821 answered balances equal the replay at their height. None lacked a block that a client had seen more than 4.0 s earlier. Gapless streams are the checker's verdict alone. |
| A block within 5 s | With a quorum, the longest gap was 3.9 s. After the power loss on all, a block followed 5.5 s after the 101st process started, and 0.6 s after a quorum reported `voting`. |
| Inactive features and divergence | Not exercised: all validators ran release 4 and protocol version 4. |

### Comparison

| Fault | Measure | 3569905 | b48be59 | Target |
|---|---|---|---|---|
| 50 paused for 20 s | Time until the p99 is below 2 s | 4 s | 4 s | 8 s |
| | Lines ended as `unavailable` | 1,375 | 673 | |
| | Lines ended as `overloaded` | 0 | 0 | 0 |
| 49 killed | Slowest receipt | 2.8 s | **4.7 s** | 4 s |
| | Slowest receipt at their return | 5.9 s | 5.6 s | |
| 49 paused, 22 s after that return | Slowest receipt | 21.6 s | **11.9 s** | 4 s |
| | Longest block gap | 7.0 s | 3.9 s | 5 s |
| 49 cut off | Slowest receipt | 14.1 s | **7.9 s** | 4 s |
| Power loss on all | Block gap | 10.1 s | 9.7 s | |
| Asia cut from both European regions | p99 | 1.59 s | 1.58 s | 2.5 s |
| 10% of links cut and 49 killed | p99 | 3.19 s | **3.35 s** | 2.5 s |
| | Longest block gap | 3.6 s | 3.6 s | 5 s |

The release 3 column below is the first audit's control, on its machines.

| 49 paused for 13 s | Release 3 | 3569905 | b48be59 |
|---|---|---|---|
| Slowest receipt | 8.3 s | 11.0 s | 7.5 s |
| p99 of the run | 6.14 s | 9.45 s | 5.65 s |
| Failed rounds at the pause | 1 | 2 | 1 |
| Failed rounds at their return | 0 | 0 | **2** |
| p99 from their return | 1.71 s | 3.22 s | **5.68 s** |
| Consensus lane of the median validator at their return | 38 KB/s | 4,054 KB/s | 2,185 KB/s |

Without a fault at 3,000 tx/s, the median machine took 0.62 core and its node 0.27, with 614 messages sent per second on the consensus lane. That includes keyed payments and the balance probe, so it is not the workload of the target for CPU use. The node's figures match the first audit's 0.28 core and 607 messages.

### What remains open

- **Catch-up is no faster.** The killed validators needed a median of 17 s to vote, against 16 s before. Two were still catching up when the pause made them necessary for the quorum. They voted 2.8 s into it, and an empty block followed 1 s later. Had they needed 1.1 s more, the gap would probably have exceeded 5 s again. Of the 22 restored or wiped validators, seven voted within 33 s.
- **All three returns from a pause or partition at 10,000 tx/s failed a round.** The returning validators cannot vote yet, so the round still needs all of the other 101. In the faults run, six and then two of those had the proposal but had not prevoted at the timeout. In the pause run, two had no proposal. Each time a returning validator had the first rank. Whether that or the remaining link state traffic is the cause was not established.
- **A dead proposer's block still does not reach everyone across missing links.** 95 validators had it and six timed out without it.

The backlog's block no longer failed after any of the five failures of 49 validators. A majority reported five proposers, and each had been killed, paused or cut off at the time.

The highest sustained rate did not fit the audit's machine time, so neither audit measured it. The rolling upgrade was not repeated, so the main job's p99 is known only for 3569905. The first audit's other omissions apply too, except that the node logs were saved before the power loss.
