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

Cores cover TLS, decoding, signatures and votes, but no execution. **Larger sets did not keep up over TCP.** 60 validators committed 6,200 of 10,000 tx/s, with 242 bytes and a p99 of 6.1 s. 50 committed 4,300 of 5,000, with 197 bytes and 6.0 s. The validators alone used 7.5 to 7.8 of the 11 cores, beside a packet router and other programs, so I suspect the machine, but did not confirm it. **Repeat these on idle cores before work package D.** 150 validators were not run over TCP.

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

## Integration plan

`experiments/lanes/lanes` moves to `internal/consensus/lanes`. Only `messages.go` must change: `wire` has to decode its types, so they move to `internal/network/wire/lanes.go`, and the two domains to `protocol/hash.go`.

### One interface

`Replica` calls about 40 methods of `Assembler`, `Builder`, `Forwarder` and `flowcontrol.Controller`. Half of `dissemination` does not depend on how transactions travel: the list of proposals and their copies, the outline, `PlanBlock` with `excludeInvalid`, assembly against the header, `Pull`, `ListHolders` and the pull of a certified body. That half stays. The rest moves to `consensus/segments`, behind this interface in `dissemination`:

```go
// DataPlane moves transactions from admission to every validator.
type DataPlane interface {
	BeginHeight(now time.Duration, height Height) effect.List
	// EnterRound follows a failed round, whose attempt is described by failure.
	EnterRound(now time.Duration, failure RoundFailure) effect.List
	FinishHeight(now time.Duration, block CommittedBlock) (Inclusion, effect.List)
	HandleMessage(now time.Duration, sender *peers.Peer, message wire.Message) effect.List
	// HandleLoss reports that messages to recipient may have been lost.
	HandleLoss(recipient *peers.Peer)
	// Advance forwards, sends, verifies, repairs and cancels. It reports PrefixExtended.
	Advance(now time.Duration, progress Progress) effect.List
	// CloseBlock answers selection.CollectBlock. It reports Closed from cutoffAt on.
	CloseBlock(now, cutoffAt time.Duration, wallTimeMs uint64) effect.List
	// FindPayload returns the transactions that contents names, and pulls the missing ones if need.IsPulling.
	FindPayload(now time.Duration, contents wire.Contents, need Need) (Payload, Availability, effect.List)
	// HandleContents reports the transactions of the accepted outline.
	HandleContents(now time.Duration, block ContentsKnown) effect.List
	// GetStatus returns what the pacemaker and the reporter read.
	GetStatus() Status
}
```

| Type | Fields | Replaces |
|---|---|---|
| `Height` | `Parent *chain.Head`, `Current`, `Next *peers.View`, `State consensus.State`, `NetworkHeight` | The four `BeginHeight` calls and `AnnounceArrival` |
| `RoundFailure` | `SlowProposer` (index or none), `HasHalfPrevoted`, `WasOwnProposalLate`, `RoundDuration` | The `CountUnits`, `HandleFailedRound`, `HandleFailedOwnBlock` and `LimitRetry` calls in `enterRound`. Lanes set `SelectionLimits.Reporters` |
| `CommittedBlock` | Head, transactions, results, the `Contents` of the proposal that formed it or nil, the cutoff, the durations of `flowcontrol.Commit` | `Builder.FinishHeight`, `Forwarder.FinishHeight`, `Pool.RemoveSettled`, `flow.HandleCommit` |
| `Inclusion` | `IncludedCount`, `OmittedCount`, `GuaranteedCount` | Those of `reporting.Turn` |
| `Progress` | `Cutoffs`, `CanPropose`, `CanStreamNext`, `IsExecuting`, `IsDownloading`, `EarlyParent`, `EarlyStartAt`, `Upstream` | `advanceForwarding`, `AdvanceNext`, `advanceSegments`, `CancelObsolete` |
| `Need` | `Proposer`, `IsCopy`, `IsVerified`, `IsPulling`, `HasSlowLink`, `Holders` | The arguments of `findPayload` and `pullSegments` |
| `Availability` | Waits for the network, waits for local work, or complete | `hasAllShards`, `LacksShards` |
| `Status` | `ArrivedAt`, `ExpectedProposer`, `IsNextBlockLarge`, `CanShrink(proposer)` | `GetDecodingTime`, `FindTarget`, `flow.CanShrink` |
| `wire.Contents` | Either `Segments []protocol.Hash` or `Ranges`, and `Excluded` | Those fields of `Proposal` and `Outline` |
| `Payload` | `Contents`, the concatenated transactions, the invalid indexes | `[]*segment`. `ExcludeTransactions` and `AssembleTransactions` stay, so `divergence`, `selection` and `execution` do not change |

The lanes' adapter is thin. `BeginHeight` calls `SetTerms`, `Advance` calls `SetProposers` with the proposers of `Progress.Cutoffs`, `CloseBlock` calls `SelectRanges` and `CollectRanges`, and `FindPayload` calls `CollectRanges` once and keeps `Collected` until the commit. `Peers.IsLive` is the choice of `listRelayCandidates`. `CloseBlock` must always exclude repeated IDs, because an origin may have sent a transaction to two lanes.

**Admission** runs on the API's goroutines, and a `Plane` is not safe for concurrent use. `mempool.Pool` therefore stays the front for `Contains`, `Add`, `CountFreeSlots` and `Len`, also for the signaler and the reporter. The adapter takes new entries with `TakeUnforwarded` at each `Advance` and passes them to `Submit`, and reports `flowcontrol.SetAdmissionLimit` with the pending units plus what `isOverloaded` still permits. Two changes to the core follow: that allowance must be returned as a number, and `Submit` must not refuse what the pool has accepted. The pool and the origin then both index every local transaction; merging them is an optimization for later.

### Messages

All need one new capability, which version 6 implies. The kinds in the prototype are free in `wire` today.

| Kind | Contents | Connection and priority |
|---|---|---|
| 128 `Forward` | Term, packed transactions | Bulk, origin |
| 129 `Batch` | Term, owner, sequence, previous hash, settled sequence, a relay for each group, signature, packed transactions | Bulk: origin from the owner, relay from a relay, repair as a reply |
| 130 `BatchRequest`, 131 `BatchUnavailable` | Position, and a hash or zero | Consensus |
| 132 `BatchAcknowledgement` | Position, verification backlog | Bulk, at the relay's priority, so that it waits behind the copies |
| New: proposal and outline by ranges | `Ranges` (48 bytes each) in place of `Segments` | Consensus |
| New: `Tips` | Height, and 14 bytes for each lane | Consensus, with each complaint **and each timeout vote** |
| New: `Prefix` | Height, round and `Ranges`, every 100 ms from the proposer | Consensus |

A queued `Batch` is canceled once its recipient has voted for a block that settles it. Lane messages must bypass `deferredMessages`, because they have no height.

### State

- **Regions:** one system entry that maps a validator's key to a name, with a governance action and a field in the genesis file and in `devnet`. It is in force at the same height as the set. Nothing else is stored.
- **Terms** are derived: `Layout` needs only a number, the set and the regions. The number is `(parent.TimeMs / 10 s) << 16`, plus a counter of changes of the set or the regions, modulo 65,536, which belongs in that entry. The owners rotate by the number, so `NewLayout` must then rotate by its upper part. At a change of the set, list the old layout as adjacent for one more term; an origin sends again what a closed term held.
- `FirstOwnTerm` is two terms after that of the network's head at the start, because the next term is already open. A standby node that takes over a key needs the same rule.
- **Settled sequences are not in the state.** A node learns them from the proposal that formed a block. After a download it believes each owner once. A wrong value only makes a proposer name old batches, which it then excludes.
- The owner signs 40 batches a second. With a remote signer, that must be the delegated network key.

### The switch

1. `beginHeight` picks the plane from the rules of the height, through the one gate. No capability and no peer influences it.
2. Version 6 is known one height ahead from `NextVersion`. While that last segment height is decided, `segments` gets no next view, so it neither forwards nor streams for the first lane height. What misses its cutoff stays in the pool.
3. At that commit, the pool requeues everything, and the replica builds the lanes' adapter. An owner may commit up to a round trip later than an origin, so the adapter must already accept lane messages from the moment that a proposal with the new `NextVersion` arrives; otherwise those transactions wait for `EchoTimeout`. The first lane block has its cutoff 700 ms after the commit, and a quorum needs about 200 ms.
4. Release 5 has halted by then, and followers keep using `Forward` with `FollowerHeight`, whose adoption moves out of `Forwarder` into the common half.

### Work packages

| | Work | Files | Needs |
|---|---|---|---|
| A | Extract `DataPlane` and `segments`, with no change of behavior; the simulator's traces stay equal | `consensus/{dissemination,segments,flowcontrol,replica}` | |
| B | Move the core and its messages; capability, priorities, cancellation, tunnels, the peer protocol's specification | `consensus/lanes`, `network/wire`, `node/network.go`, `protocol/hash.go` | |
| C | Regions in the rules, governance, genesis, CLI and `devnet` | `rules/v6`, `protocol/governance*`, `cmd/nerova`, `testnet/devnet` | |
| D | The adapter, admission, followers and the switch | New `consensus/laneplane`, `consensus/mempool`, `node/admission.go` | A, B; nil regions until C |
| E | Early execution by `Prefix`; `Inclusion` for the reporter, so that a proposer that omits a quorum's lane is reported; metrics | `consensus/lanes/{collector,selection}.go`, `consensus/reporting`, `node/metrics.go` | D |
| F | Faulty owners and relays; costs of the tasks "cut batch" and "verify batches"; the collapse tests at version 6 | `testnet/sim`, `test/e2e/faultybuild` | B, then D |

A, B and C can start at once, and A is the critical path.

### Not built, and known weak points

- **Early execution.** `Collected` concatenates lane by lane, so a longer range does not extend a prefix. `Prefix` needs a block to be a list of `Ranges`, one for each announcement, and `ReadRanges` must then permit a lane again in a later one. Without it, a block of 35,000 executes wholly after the cutoff, where segments execute most of it before. **Do E before comparing the highest rates.**
- **Every assigned owner censors.** The proposer's lane has only one lane's window. At 3,000 tx/s the p99 was 2.6 s with 82 refusals, and at 10,000 tx/s a fifth was refused. An owner that serves an origin just often enough to avoid `EchoTimeout` is left only through `SpillDelay` and after four commits.
- **A short stall can cause refusals,** as in the crash over TCP. `MaxBacklog` permits one second of drained traffic, which is probably less than the detection and the next commit take. A longer one raises the p99 under overload.
- An owner that gives a few batches of each block only to the proposer stays below `isWithheld`, and adds two or three attempts of repair to each height. That threshold needs eight batches, which blocks of 100 ms rarely have.
- Owners rotate through a region by index, without regard to power, suspensions or slow machines, and a region of one validator has no standby. `minCredit` is fixed, so 1,000 overloaded origins could queue 48,000 units at an owner; only 1,000 validators without overload were simulated.
- A replaced session loses queued batches, which repair covers, and forwards, which `EchoTimeout` covers. Missing links were not tested.
