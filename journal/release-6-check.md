# The clients' record of release 6 under faults

A model that wrote none of release 6 recorded every call and answer while real nodes failed under load. Its checker executes the chain by the specification, shares no code with the ledger, and is not in this repository. **It found no violation of safety under protocol version 6.**

## Method

Four or seven validators, a candidate, an archive and up to two standbys with remote signers ran behind proxies with one-way delays of 4 to 60 ms. Blocks took 100 ms, 250 ms or 1 s, and 2,294 of 6,351 sampled heights overlapped. The clients were the raw API, the Go SDK, two gateways, and the commands of releases 4, 5.0, 5.1 and 6. In 32 runs, the TypeScript SDK and interrupted payment files joined them. The builds were 08305f49, d4784c73, 38cfb547, 1d720ded and 717d12f9; the last had five runs.

| Checker | Runs | Calls | Faults and changes |
|---|---|---|---|
| Independent | 59 | 3,701,901 | 721 |
| `devnet run` | 8 | 790,402 | 73 |

The 721 include 44 faults at or just after an activation (29 of them for version 6), 38 kills of all processes, 51 periods of overlapping faults and 16 successful promotions. They restored or wiped 130 disks. The set changed 45 times, all twelve faulty builds ran, and two runs were overloaded.

| Promise | Check | Result |
|---|---|---|
| One certified block for each height | 18,168 certificates; every node's stream against the chain; `verify` of every home | Held |
| No double signature or divergence | Every node's evidence and mode, five times a second | Held |
| A receipt is final, and a transaction executes once | Every receipt and refusal against the chain; 1,254,577 results against the model | Held |
| Reads are a gapless and current prefix | Balances, held amounts, keys, statements and credits at their heights | Held. The oldest block beyond the permitted one was 3.7 s old. |
| A quorum commits within 5 s | Gaps while the recorded faults left a connected quorum | At most 4.7 s in 56 runs; [three were starved](#findings) |
| An inactive feature is refused | Formats against block versions; no refusal of an active one | Held |
| An ID is paid once, and its status is true | 60,871 IDs with racing repeats, conflicts, cancels and pruning | Held at version 6; [two double payments](#findings) before it |
| A hold ends once; returns stay within the original | Each outcome against the deadline and each reported status | Held. The slowest release took 3.6 s, without halts. |
| The gateway's `failed` is final, its `open` is current, and its feed is exact | Every answer; 253,978 events through both copies; statements | Held |

The checker detects all 35 violations that its self-test plants in a record. It also detected a build that paid some repetitions again and stayed current for 4 s too long.

## Findings

- **A double payment beside release 4, under versions 4 and 5.** Twice in 925 payments of release 4, a later client that began just after that receipt paid the ID again: once the gateway, and once release 5.1. Its read of the old key lagged. The changelog's rule to stop earlier clients five minutes before excludes this. A current read would cost every payment a block, and still miss a pending transaction, so the clients are unchanged. The checker now accepts this one pattern if the call began within 5 s and reported it.
- **The gateway hid that double payment,** although the SDK detects it. It now answers `paid` with the reason `paid_twice`.
- **`governance approve` at a standby** refused a change of the set because "power 0" was online. It now names the cause.
- **Starvation.** Three runs had gaps of 5 to 8.9 s, and three more only receipts that took over 5 s. Two networks then shared four cores, and the nodes' threads waited 21 to 31 times as long as they ran. Alone, at a ratio of 3 to 5, all six seeds passed, with gaps of at most 2.8 s. A seed does not reproduce the timing.
- **Three errors of the checker.** It expected failed expiries in statements, applied the prunes of a removed validator, and held a faulty node to its own limit of 5 s for a receipt.

## The repetition

Commit 8b1e2782 ran 16 further schedules with new seeds, 1.5 million calls and 172 faults, without a violation of safety. **One schedule failed** the checker's own limit of 5 s for a receipt without a fault: five receipts from nodes outside the set took up to 5.9 s. Two of its seven validators were Byzantine, and a third was still loading a snapshot, which the checker did not count as a fault. The promises do not bound a receipt, and the longest block gap was 2.9 s. Commit 751f1a18 then passed 16 more, with 1.7 million calls and 167 faults. Each repetition also had two of the double payments beside release 4.

Beside that, all 83 cases of the formal models gave their expected results. One mutation survived 3,000 random schedules, and now has a scenario. A soak of 2,100 new schedules found no violation of safety, and three of liveness:

- Segments deferred a handshake reply with two votes, so a repaired Byzantine validator never voted again before version 6. It is fixed.
- **A bypass of the preferred region could never end.** Validators noticed that the standbys omitted transactions 2 ms after they had given up round 0 of the next height, and that round began a longer bypass. It no longer does. In return, whoever ends a bypass early gives a faulty preferred region turns again: with forced ends every 3 s, payments waited 1 to 3 s repeatedly, and at most 5 s in 24 simulated runs. The standbys were correct: they waited 150 ms for the reports of a majority, which were 270 ms away, and then proposed nothing. That remains.
- A validator that needs 110 ms for each fsync falls steadily behind 100 ms blocks. That remains.

## Not covered

Power loss, damaged or full disks, wrong clocks, pruned blocks, limited tokens, ISO 20022, approvals, narrow links, more than seven validators, and runs beyond three minutes. Most homes were in memory. No faulty build signs conflicting ballots, and a double signature shows only if one node receives both votes.
