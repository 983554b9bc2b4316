# Lanes

## Problem

A transaction's bytes belong to one proposer's turn. The erasure code sends them about twice, and a failed round sends them again. At 50 Mbit/s the reference fleet fell to 190 tx/s under a load that needs 32 Mbit/s. The question was whether lanes, which outlive rounds, beat the segment stream once that has a paced send queue.

## Decision

**Build lanes for version 6, without signature hints.** They need 153 bytes for a transfer where the stream of 150 validators needs 257 (395 with hints), add none in a failed round, and carry 10,000 tx/s at 50 Mbit/s with the latency of an unlimited link. They did not win under packet loss, and nothing here shows a gain on fast links, where the processors are the limit.

[`internal/consensus/lanes`](../internal/consensus/lanes) is the core, and its package comment describes the design. Its prototype is `experiments/lanes` of commit 1fae8034, whose command adds load, faults and a Paxos with the ledger's steps and message sizes.

## Method, and what the figures omit

    cd experiments/lanes && go run . simulate -mbit 50 -duration 15s [-fault withhold] [-hints] ...

- Five regions with the reference round trips and 1 s blocks. The load steps from 3,000 to 10,000 tx/s, or from 10,000 to an overload. Origins follow Zipf's law with exponent 0.5, which puts 42% of the load in one region, and accounts with exponent 1 among 10 million. Each figure is one run of 15 to 20 s that includes the step and a hand-over.
- **Lanes' latency runs from submission to the commit at the origin.** It omits clients, receipts and the disk. Execution is a fixed 30 ms after the proposal, so it assumes an early execution that is not built. The stream's figures come from whole nodes and include all of that. On unlimited links the two give 1.31 s and 1.51 s, so **add up to 0.2 s to a lane's p99** before comparing.
- *Bytes* are payload for each committed transfer: received data messages for lanes, and all messages to peers for the stream, which has about 8 more for votes. *IP* adds votes, TLS, TCP and acknowledgements.
- The simulation has FIFO links and the CPU costs of two cores without AVX-512, but no congestion control, so its CPU time is an input and no measurement. The stream ran in the ledger's simulator (`faulttail --outage 20s --load 20s --discount 45`, seed 0), whose link and cost models differ in detail.
- TCP runs used the ledger's transport with TLS and BBR, real signatures, one network namespace for each validator and an MTU of 1,500, on 11 cores of a shared EPYC with AVX-512. The machine's load average was 35 to 78, so their tails and their goodput are pessimistic.

## Lanes against the stream

150 simulated validators, 10,000 tx/s. The repaired stream is that of be7592d1, its first commit, which was still being tuned.

| | Stream | Repaired stream | Lanes |
|---|---|---|---|
| 50 Mbit/s without hints: bytes; p99 | 262; 4.8 s | 257; 3.0 s | **153; 1.36 s** |
| 50 Mbit/s with hints: bytes; p99; tx/s | 398; 7.4 s; 8,400 | 482; 7.5 s; 7,700 | 218; 1.43 s; 10,000 |
| 100 Mbit/s: bytes; p99 | | 361 with hints; 1.73 s | 153; 1.33 s |
| Five failed rounds, without hints: bytes; executions | 480; 1.77 | 480; 1.77 | **152**; not measured |
| Messages received each second | 509, with votes | 576, with votes | 258, and 300 votes |

The stream at 100 Mbit/s is about as fast as lanes, once the omissions are added. Three other seeds of the stream with hints at 50 Mbit/s gave 3,900 to 9,000 tx/s, so single seeds do not rank the two streams.

25 validators over TCP, without hints:

| | Release 5.1 | Repaired stream | Lanes |
|---|---|---|---|
| Goodput under overload at 50 Mbit/s | 3,200 | 11,800 | **27,100**; 21,100 and 26,200 with earlier code |
| Bytes in that run | | 230 | 157 |
| p99 at 10,000 tx/s with 1% loss | 2.0 to 2.1 s | 1.63 s | 1.50 and 1.70 s; 1.51 to 2.04 s with other repair timers |

The stream was offered 20,000 tx/s. Lanes were offered 60,000, with a p99 of 3.3 s for accepted transfers, and 100,000 in the earlier runs, of which only the faster used 5.1's transport. The stream's links also carry clients' requests and receipts, about 80 bytes for a transfer.

## Lanes in detail

*Quorum* is the time from submission until a quorum holds a transaction. *Peak* is the busiest second of any uplink, in Mbit/s. Links have 50 Mbit/s unless stated. No run left an accepted transaction uncommitted. † marks runs with an earlier repair timer. Those, about half of the TCP runs, three rows with a normal load and the comparisons of the later sections precede the adaptive echo timeout.

| 150 simulated validators | Bytes; IP | Peak | Messages/s | Quorum p50; p99 ms | Commit p50; p99 ms |
|---|---|---|---|---|---|
| Unlimited | 153; 172 | 27 | 260 | 95; 253 | 787; 1,312 |
| 100 Mbit/s | 153; 172 | 26 | 259 | 103; 307 | 806; 1,331 |
| 50 Mbit/s | 153; 172 | 23 | 258 | 125; 200 | 831; 1,364 |
| All load at one node | 151; 169 | 29 | 173 | 214; 471 | 927; 1,490 |
| 1% loss, unlimited | 154; 172 | 25 | 274 | 100; 317 | 954; 1,629 |
| Every third height fails a round of 1.5 s | 152; 169 | 23 | 240 | 142; 527 | 1,190; 2,877 |
| The busiest owner dies | 153; 172 | 31 | 254 | 126; 226 | 841; 1,379 |
| A third dies, with two owners; one round failed | 153; 170 | 38 | 271 | 169; 759 | 989; 2,863 |
| A third relays 300 ms late | 157; 177 | 24 | 330 | 370; 503 | 1,237; 1,858 |
| A third neither relays nor answers | 158; 181 | 39 | 703 | 211; 515 | 1,335; 2,010 |
| An owner feeds only proposers, without its own clients | 154; 173 | 33 | 293 | 126; 231 | 840; 1,371 |
| Regions not recorded | 154; 173 | 23 | 264 | 208; 368 | 966; 1,530 |
| One region | 153; 172 | 23 | 257 | 68; 159 | 620; 1,120 |
| 100 ms blocks, heights not overlapping | 153; 202 | 25 | 259 | 125; 200 | 472; 678 |
| 4 validators in four regions | 114; 123 | 14 | 293 | 71; 116 | 717; 1,227 |
| 1,000 validators, 3,000 tx/s, 100 Mbit/s, 5 s, direct votes † | 170; 508 | 12 | 207 | 91; 134 | 802; 1,325 |

| 25 validators over TCP | Bytes; IP | Peak | Cores | Quorum p50; p99 ms | Commit p50; p99 ms |
|---|---|---|---|---|---|
| Unlimited | 154; 165 | 24 | 0.17 | 109; 184 | 821; 1,350 |
| 100 Mbit/s | 154; 165 | 25 | 0.18 | 112; 168 | 827; 1,346 |
| 50 Mbit/s | 155; 166 | 25 | 0.18 | 114; 183 | 832; 1,375 |
| All load at one node | 153; 163 | 29 | 0.14 | 188; 485 | 941; 1,582 |
| Five failed rounds | 154; 165 | 24 | 0.21 | 118; 418 | 1,129; 2,828 |
| A third dies, with two owners: **2,141 refusals** | 154; 165 | 37 | 0.19 | 150; 989 | 1,100; 2,810 |
| 1% loss, unlimited, the worse of two runs | 155; 166 | 24 | 0.17 | 134; 264 | 993; 1,701 |
| 1% loss † | 158; 170 | 26 | 0.18 | 123; 234 | 953; 1,605 |
| A third neither relays nor answers † | 156; 168 | 32 | 0.20 | 147; 254 | 1,012; 1,848 |

Cores cover TLS, decoding, signatures and votes, but no execution. **Larger sets did not keep up over TCP.** 60 validators committed 6,200 of 10,000 tx/s, with 242 bytes and a p99 of 6.1 s. 50 committed 4,300 of 5,000, with 197 bytes and 6.0 s. The validators alone used 7.5 to 7.8 of the 11 cores, beside a packet router and other programs, so I suspected the machine. One run each on 32 otherwise idle virtual cores without AVX-512 confirmed that only in part:

| Validators; tx/s | Goodput; bytes; p99 | Busy cores |
|---|---|---|
| 50; 5,000 | All; 161; 1.34 s | 12 |
| 120; 5,000 | 4,400; 165; 2.1 s | 26 |
| 60; 10,000 | 9,000; 179; 4.9 s | 19 |
| The same at 50 Mbit/s | 10,300; 173; 3.7 s | 24 |
| The same on 8 cores | 3,200; 201; 7.8 s | 8 |
| 90; 10,000 | 6,500; 185; 5.1 s | 24 |

Too few cores reproduce the symptom, but the runs at 10,000 tx/s also show needless requests with cores to spare. [Congestion over TCP](#congestion-over-tcp) follows that up.

| Simulated overload | Offered | Goodput: last 10 s; worst 10 s | Bytes | Accepted p99; slowest |
|---|---|---|---|---|
| 150 validators, 50 Mbit/s | 38,000 | 31,600; 22,500 | 152 | 2.6; 4.8 s |
| The same | 100,000 | 29,500; 22,600 | 152 | 3.8; 9.0 s |
| 25 validators, 50 Mbit/s | 100,000 | 36,900; 31,500 | 152 | 2.8; 4.9 s |
| The same, all at one node | 60,000 | 20,800; 20,100 | 151 | 2.4; 2.5 s |
| 25 validators, 1,000 Mbit/s, limited by the processors | 150,000 | 40,300; 33,400 | 151 | 3.3; 6.2 s |

The worst 10 s follow the step, because the rate grows by at most half in 2 s. With 150 validators they reach only 71 to 77% of the later goodput. No round failed.

## The limit

A transfer has about 141 bytes that do not compress: a signature of 64, two accounts of 32, a nonce of 8, the amount and the expiry. Every validator must receive it once, so 153 bytes are **1.09 times the limit**, and a link of 50 Mbit/s carries at most 44,000 tx/s, or 37,000 with the measured framing. 25 simulated validators reach that. 150 reach about 80%, probably because a relay's 29 copies take 45 ms and such bursts collide. A single origin gets half, because its uplink forwards everything and also relays.

**Hints do not pay on narrow links.** Their 64 bytes take 10 µs at 50 Mbit/s and 5 µs at 100, and save 4.3 µs of CPU time with AVX2 and 0.9 with AVX-512. Simulated goodput of 25 validators without AVX-512:

| Mbit/s | 50 | 100 | 1,000 |
|---|---|---|---|
| Without hints | 37,100 | 41,300 | 41,700 |
| With hints | 26,100 | 44,500 | 46,400 |

So they cost 30% at 50 Mbit/s, and gain 8 to 11% where such processors are the limit. `Parameters.Format` selects them for each batch, and a validator reads either form. An owner could add them while its relays report a verification backlog and no link delay; that is not built.

## Where measurement changed the design

Each row changes one thing. Overload is 100,000 tx/s on 25 simulated validators at 50 Mbit/s.

| First design | Result | Change | Result |
|---|---|---|---|
| A window and a fixed pace (`-pacing-delay 0`) | Overload: 27,400 tx/s, p99 9.2 s, two failed rounds. The window fills the links with a second of data | Relays acknowledge, and the owner's rate falls with the median delay | 37,100 tx/s, 2.9 s, none |
| That delay covers only links | Processor overload: 39,800 tx/s, 4.4 s, two failed rounds | It includes the relay's verification backlog | 41,700 tx/s, 3.8 s, none |
| Refuse once the oldest has waited 2 s (`-max-backlog 0`) | Accepted p99 **11 s**: 2 s of arrivals are far more than 2 s of work | Also bound the backlog by what drained in the last second | 2.9 s |
| An origin uses other lanes only beyond its credit (`-spill-delay 1h`) | p99 1.71 s at 10,000 tx/s: the busy region queues at its owner | It prefers another lane after 60 ms of queueing | 1.36 s |
| Windows for at least 10,000 tx/s | p99 1.52 s, because lanes fill before each commit | At least 15,000 | 1.36 s |
| Quorum tips only after a failed round | An owner that feeds only proposers slows every height without failing it: p99 7.3 s with 50 validators | A validator that pulled three quarters of a range neither proposes nor uses that lane | 4.3 s with that owner's clients, and 1.37 s for the others of 150 |
| Pull from the next peer in turn; serve settled batches only by hash | A withholding third of 50: p99 3.6 s, two failed rounds | Skip peers that did not answer, ask the proposer third, and serve by sequence (measured together, also with the previous row) | 1.8 s, none |
| A fixed echo timeout | 150 overloaded validators: 26,300 tx/s and 163 bytes, because origins sent transactions again | At least three times the recent echo delay | 29,500 tx/s, 152 bytes |

Three choices were argued and not measured. A relay that has itself requested a batch does not pass it on, which replaces a message that cancels its copy. The signed header names the relays, so no owner can cause duplicates. A region of over 32 validators gets a third level, which costs 1 ms.

## Parameters and wrong guesses

| Batch and forward interval; units, at 150 validators | Bytes | Messages/s | Commit p99 ms |
|---|---|---|---|
| 10 ms; 64 | 159 | 526 | 1,336 |
| 25 ms; 32 | 156 | 365 | 1,349 |
| **25 ms; 64** | 153 | 258 | 1,361 |
| 50 ms; 64 | 151 | 187 | 1,409 |
| 100 ms and 25 ms; 256 | 206 | 104 | 3,959, with refusals |

- I expected smaller batches to help 150 overloaded validators. 32 units gave 24,400 tx/s against 26,300.
- I expected the repair timer to decide the latency under loss. With 25 simulated validators, timers of 40 ms and of 1 s gave 1,498 and 1,539 ms, because TCP recovers about as fast as a pull. A timer that permitted 5% duplicates did better with 150 (1.44 s against 1.63), but cost 14% of the goodput under overload; commit e1c06d01 has it. Using it only while the acknowledgements show no queue may give both. Against withholding, 30 and 60 ms were equal. The timer is now 60 ms, and doubles on a duplicate.
- Of the pacing gains 1.3, 1.5 and 2 and delays of 80 to 300 ms, 1.5 and 150 ms were best at 50 Mbit/s. A delay of 300 ms failed three rounds with 150 validators.
- Adding the round trip to an origin's credit period changed nothing.
- Relays rotate through the live members that own no lane. No other choice was measured. Skipping those that acknowledge late would take a new owner 1.5 s of each term to learn, so it could improve the median but hardly the p99.

## What was built

The sections above describe the prototype. [Two data planes](data-plane.md) covers the interface, the switch and followers. The product differs from the prototype and its plan in these points:

| Plan | Built | Why |
|---|---|---|
| A restarted process owns no lane for two terms | A lane's ID has a nonce of the process, and an owner's lanes share one window | After a restart of all validators, nobody could have cut a batch for 20 s |
| One standby in each region | Two | With a third of the set down, a region is then without a lane in one term of 27 instead of 9 |
| Timers of 25 ms | The same, but in phase with the next cutoff | The last flush and the last batch of a block then wait for nothing. Not measured alone |
| Quorum tips after any failed round | Majority tips, and only if the height has seen ranges | With exactly a third down, a quorum needs every report. A dead proposer says nothing about the lanes |
| Verification and selection in order of arrival | Equal shares for each owner | A faulty owner's window holds four blocks of its share |
| A rate that follows commits | Also a *boost* of up to 3 while nothing is queued | The committed rate follows a step by only a factor of 1.2 a second |

**Prefixes.** From the execution's lead time on, the proposer announces ranges whenever it has executed the last ones and 1,500 further units wait. A block is the list of all of them, so a lane may appear several times. The ranges of an uncommitted parent are known from its proposal, so prefixes also run ahead of the commit.

**Omissions.** Each validator sends the proposer its tips 60% of an interval before the cutoff, and later compares the block with those batches. Counting what it merely held would let an owner have a proposer suspended, by sending to everyone else. A proposer therefore pulls reported tips, and publishes the evidence against a lane that it has closed. A sample of 16 transactions shows which part was eligible, so neither junk nor a block that names all and excludes all misleads the reporter. With all traffic at one node, both faulty proposers of seven are suspended within 50 s (`TestProposerThatOmitsTheTrafficOfOneNodeIsSuspended`).

## Faulty owners and relays

13 simulated validators in three regions, four of them faulty, at 100 tx/s (`TestFaultyOwnersAndRelaysCostAClientSecondsAtMost`). The first version held against equivocation, censorship, junk, floods and false claims, with a p99 of 1.2 to 1.9 s on four seeds. Withholding was the hard case. Each row adds to the previous one:

| Change | Withholding relays: worst p99; seeds with a failed round | An owner feeds only proposers |
|---|---|---|
| The prototype's repair, four seeds | 7.2 s; 1 of 4 | 3.0 s; 3 of 4 |
| Ask the proposer second, 48 requests for a lane, and count an owner as withholding only if another holder lacked the batch | 3.4 s; 3 of 8 | 7.7 s; 6 of 8 |
| The faulty validators no longer fail their own turns; ask the owner too, and the proposer even if it was silent | 1.76 s; none | 1.57 s; none |

The last row mostly changes the adversary. Traces showed that the failed rounds were the faulty validators' own, whose blocks named batches that they then withheld. That is a faulty proposer, which the random schedules keep as `withhold_all_batches`.

If every assigned owner ignores all origins, the proposers' lanes gave a p99 of 1.9 s at 100 tx/s.

An independent reading found five more attacks, each of which succeeded in a test:

| Attack | Effect | Change |
|---|---|---|
| Validators repeat requests | Two can use up a holder's budget. With three, it answered none of 10 requests of a correct validator | A reserved rate for each validator |
| A standby falsifies its stamps in three terms | It outvoted the correct lanes with 7 s of queueing, which every relay reports to every owner | One sample for each region |
| An owner echoes far ahead, and releases a batch for each block | The origin never left it within the term | Only scarce capacity excuses a wait. Counting only full blocks as scarce raised the failures of `TestBlocksAdaptToTheSlowLinkOfANeededValidator` from 1 of 40 seeds to 22 of 48, so a failed round counts too |
| Invented tips or ranges | One message made later pulls serial | Limits for each demand and each reporter |
| Owners send the proposer 200 or 1,000 batches that nobody else has | About 10 failed rounds in 30 s, and a suspended correct proposer on 7 of 8 runs | A suspicion that outlasts the term, and no report. 2 to 6 heights still fail in 24 s |

The last one remains because a proposer has no evidence that others hold a batch. Acknowledgements in the next batch's header would give it, at the cost of a round trip. Two colluding validators can now also avoid the report of a failed turn.

## Congestion over TCP

The simulator showed 90% of a narrow link as goodput. Whole nodes over TCP collapsed. These runs shared 11 or 3 cores with other programs, with about one thread of each validator waiting for a core, so they show causes and not capacities. Each is one run of 20 to 25 s.

| Change | Validators; Mbit/s; offered tx/s | Goodput; bytes |
|---|---|---|
| As first integrated | 20; 50; 40,000 | 8,800; 250 |
| | 15; 30; 30,000 | 4,400; 314 |
| Batches carry the owner's clock. Their median queueing delays requests and resends, reaches the owners, and lowers the assumed rate | 15; 30; 30,000 | 3,800; 256 |
| | 10; 12; 6,500 | 1,200; 407 |
| A certified block is not requested whole while its batches still arrive | 10; 12; 6,500 | 1,850; 230, and 1,840; 213 |

- **Nearly every request caused a duplicate.** TCP delivers in the end, so on a full link a request only adds a copy. A cap of 250 ms on the repair delay, which I had added against faulty duplicates, made that worse. The median queueing is evidence that a third of the relays cannot forge.
- **The largest amplifier was outside the lanes.** A validator that lacked one batch requested the whole body from one peer after another. The prototype had no such path.
- **I suspected the send queue's pacing,** which fell to a quarter of the link. Without it, and before the last row, the goodput was the same: 1,040 against 1,060 tx/s.
- **Small sets mislead.** A client's request and receipt take about 1.6 kB at its node. With 10 validators that equals the lanes' own traffic, and the receipts leave in one burst after each commit.
- With 20 validators, the first 6 s after the step ran near the capacity, until the links of the nodes with the most clients filled. Such a relay delays its whole group, so owners now skip relays that acknowledge late.

Commit 643ae984 on 32 otherwise idle virtual cores without AVX-512, one run each, for 21 s after a step. The estimated capacity counts the lanes, framing and receipts of an average node:

| Validators; Mbit/s; offered tx/s | Send queue's pacing | Goodput; worst 10 s | Estimated capacity | Accepted p99 | Bytes |
|---|---|---|---|---|---|
| 25; 25; 20,000 | As it is | 6,300; 3,400 | 13,000 | 10.3 s | 187 |
| | Measures the link again at 60% of its peak, not 25% | 7,000; 4,100 | | 7.8 s | 188 |
| | Off | 5,600; 2,500 | | 9.1 s | 198 |
| 20; 50; 30,000 | As it is | 13,100; 7,000 | 24,000 | 5.2 s | 188 |
| | Off | 13,400; 8,100 | | 6.2 s | 182 |
| 50; unlimited; 10,000 for 14 s | As it is | 9,400; 9,200, with 4 refusals | | 2.07 s | 154 |

No round failed and no promise was violated. In the last row the processors were saturated. **On narrow links, overload still costs about half of the capacity, and more in the worst 10 s,** where the aim is 15%. The pacing makes no clear difference, so it is unchanged. In each such run, the validators that fell seconds behind were mostly among the first ten, which have the most clients. I suspect this loop, and have not confirmed it: a validator that is a height behind downloads whole blocks beside the pushed batches, those transfers keep the queues of its neighbors full, and the owners yield to that delay. The next steps are to rebuild such a block from the stored batches, and to push nothing to a validator that is far behind.

## A third of the validators fails

150 simulated validators at 10,000 tx/s, of which 49, with the next proposers, were killed or paused (`faulttail -regions -discount 45`, seed 0, before the changes for congestion). The slowest receipts took 2.84 and 2.78 s, and nothing was refused. The prototype had refused 2,141 in such a run. After a late block or a failed owner, an origin now admits three seconds of its traffic instead of one. Without a fault the p99 was 1.45 s, and 1.47 s at 50 Mbit/s, against 1.46 s for segments on unlimited links.

## After the run on 150 machines

[That run](lanes-on-the-fleet.md) refused 833 payments while 49 validators were paused with short blocks. Heights then took 0.5 to 1.4 s, and the windows, which were sized for the interval, limited the blocks. **The simulator does not reproduce this** (60 validators: no refusal, and 1.49 s at most, before and after), so the gain of these changes is not measured:

- A window covers at least a height of 1 s, and the live regions share the part of a region without a live owner.
- Queueing lowers the assumed rate by 40% a second instead of at once.
- After a pause, an owner cuts no batch from the forwards that waited, because their origins have sent them elsewhere.

With every assigned owner censoring, about 4 of 40 simulated seeds refused payments: new ones waited 2 s, probably behind retried ones, which counted as overload. For 3 s after an owner's failure, an origin now always admits its minimum backlog, and all 40 pass.

Overload at 50 Mbit/s gave 16,755 tx/s there and 27,400 in the simulator, although validators sent only 22 Mbit/s. The cause is unknown. `nerova_lane_queueing_seconds` and `nerova_uplink_rate_bytes_per_second` would show whether the owners' pacing or the send queue is the limit.

## Known weak points

- A faulty owner may push four windows of junk for each block, and correct relays multiply it. Equal shares protect blocks and signature checks, but not narrow links.
- An owner that gives a few batches of each block only to the proposer stays below `isWithheld`, and adds two attempts of repair to each height.
- If a third of the power reports falsely and withholds its tips, an owner that a proposer has found withholding can still have that proposer reported, provided that no other lane has traffic.
- A proposer is not judged if the interval is shorter than a pull, as with 100 ms blocks across regions. Its omission then costs one such interval.
- Owners rotate through a region by index, without regard to power or slow machines. At a hand-over, the old and the new owner both send for a moment.
- Relays keep pushing to a validator that downloads blocks, so it needs over twice the usual bandwidth to catch up.
- Signature hints are not sent. They would gain 8 to 11% where processors without AVX-512 are the limit.
- If every round trip grows by 800 ms, origins refuse a part of 3,000 tx/s (`TestLanesKeepTheirThroughputOnLongPaths`).
- Short blocks use the same flush interval of 25 ms. No other interval was measured with them.
- With 1,000 validators, only the tree and the core's delivery were tested, not whole nodes.
