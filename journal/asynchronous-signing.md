# Signing as an asynchronous service

## Problem

The replica wrote and synced the signing record on its event loop. During that fsync it verified no vote, relayed no shard and answered no peer, so a slow disk looked like a dead node. Short blocks, a remote signer and a standby all need signing to be a request with a reply that may be late or lost.

## Design

`signer.Service` has one call. A request holds a fence, the stale flag, up to four ballots and a lock. It is atomic, costs at most one fsync, and can be repeated. The reply holds the signatures and the whole state, so the replica never asks a second question. `signing.Queue` is the event loop's side.

| Question | Choice | Rejected |
|---|---|---|
| Order | One request in flight. The rest shares the next fsync. | Pipelining needs sequence numbers on a socket, and the signer's writes are serial anyway. |
| A backlog | A ballot replaces the waiting one of its type, and a commit drops all. At most four wait. | A FIFO queue grows with every height that a slow disk misses. |
| The shared fsync of prevote and precommit | `Machine.LockAhead` locks when the request is made. | Locking at the reply is unsafe; see below. |
| A fence in flight | The queue's copy of the state shows it at once. Ballots follow it in the queue, and a commit waits for it. | With the last reply's state, a handshake reply omits the fence and names too low a height. |
| A reply after the commit | Votes for the committed block are still sent. | Dropping them costs the validator its next turn. Delaying the commit would stop a node whose signer is away. |
| No answer | The same request is repeated every 100 ms. The node follows, withdraws its offer and reports `fenced` with the cause. | Dropping the votes can lose a timeout, which the machine never casts twice. |
| An I/O error of the embedded signer | The node stops, as before, and recovers from a full disk. | |

**The trap.** `SignAndLock` recorded a precommit that the machine cast only after the fsync. That was safe because nothing happened in between. Now the round can end there. The machine would stay unlocked and prevote another block, and a restart would send the recorded precommit: the locking rule is broken without a single conflicting ballot.

**Other I/O.** The simulator now fails on any file access from the event loop, reads included. The clock file, the evidence, the divergence report, the conflict and the loading of saved bodies became tasks. The check found one that reading had missed: the lookup of a follower's transactions in the block log. One read remains, once per process, of the block that `sync.checkpoint_block_hash` names. Moving the files broke an unstated promise, that a halt which `status` shows is durable, so a status request now waits for that write.

## Measurements

`benchmarks/signing.sh`, before and after this change alone, alternately, three runs of 45 s each. Four validators on loopback share six cores of an AMD EPYC at 3,000 tx/s, or three cores at 10,000; the five cases ran at once on one disk. With a slow fsync, one validator is down and the slow one is needed. Commit time and wait are that validator's. The wait is the longest of probes posted to the event loop every 5 ms. Figures are milliseconds, lowest to highest run.

| Blocks, fsync | p99 before | after | Cutoff to commit, median, before | after | Longest wait before | after |
|---|---|---|---|---|---|---|
| 100 ms, 0.6 ms | 128–130 | 129 | 11.3–12.9 | 11.9–12.9 | 4.6–16.4 | 1.3–3.7 |
| 1 s, 0.6 ms | 1,021–1,024 | 1,020–1,022 | 16.6–18.9 | 15.7–16.9 | 4.8–14.2 | 2.5–4.1 |
| 100 ms, 30 ms more | 273–279 | 268–275 | 125–126 | 125–126 | 32–36 | 1.4–2.2 |
| 1 s, 300 ms more | 1,622–1,634 | 1,623–1,624 | 918–919 | 920–922 | 302–315 | 1.4–3.1 |
| 101 ms, 10,000 tx/s | 154–159 | 155–159 | 30.4–33.2 | 32.8–36.0 | 11.2–13.4 | 10.8–14.4 |

The stall is gone, and latency is unchanged: a height still takes three serial fsyncs of the needed validator, for the body, the votes and the block. The two goroutine switches add about 0.15 ms to a request, and about 2 ms to a height on busy cores. No round failed in any run. A slow disk of 300 ms cannot follow 100 ms blocks at all, so that case uses 30 ms.

Four validators at 100 ms blocks were also killed together four times and started as release 5.1. None was fenced, and the checker found no violation.

## Wrong guesses

We expected to delete the pacemaker's special cases for slow disks. Only the feeding of fsync times into `RecordStall` could go. These are failing seeds of 12 in `TestTimeoutsAdaptToTheDiskOfANeededValidator`:

| Variant | 1 s | 1.5 s | 2.3 s |
|---|---|---|---|
| As committed | 0 | 0 | 0 |
| Without `slowSyncCount` | 7 | 11 | 12 |
| Without `silenceExtension` | 12 | 12 | 12 |
| The same, but a peer whose status is one block behind counts as heard | 0 | 0 | 0 |
| That, with peers that sign on their event loop | 0 | 0 | 12 |

`slowSyncCount` keeps a slow disk from proposing, which would add a fourth fsync. `silenceExtension` has two causes: a peer announces its commit up to 1.1 s late, and releases 4 and 5 still fall silent. It can go with them.

The known issue of the first heights after a disk slows down remains. Those heights exceed fixed timeouts although every node answers, so it needs a measured deadline. Overlapping the fsyncs of the body and the prevote would save one of three, but a restart must then withhold a recorded prevote whose body is missing.

`TestBurstIsNotRefusedDuringConcurrentCheckpoints` now fails on every seed, and before on 2 of 8. It passed exactly where no block committed for 12 s: the first commit lowers the admission limit, and then both builds refuse. A slow proposer now keeps sending intents, so its block commits.

## For a remote signer and a standby

- The node's `CallSigner` takes any `signer.Service`, and the simulator already loses requests and replies. An epoch fits into `Request`, and an empty request reads the state.
- A refusal, such as `ErrConflict`, stops the node, which is right only while the signer has one client. After a grant, the replica must discard its queue and resume the machine from the granted state. `StartVoting` does that only once for each height.
- The signer does not yet check a prevote against its lock, nor that a fence follows its restore. [The model](overlap-model.md) requires both of a shared signer. It does not verify a lock's signatures either.
- The snapshot synchronizer and `restore` still hold a `*signer.Signer`, for its record and the stale flag. The body store relies on the signer's directory lock.
- `heightState` holds the replica's own state of a height. The components still have one `BeginHeight` each, and keep a single height.

The voting key also signs or derives these:

| Use | Where | Rate |
|---|---|---|
| Segment headers | `broadcast/coding.go` | Each segment of an own block, on the latency path |
| Notices for collectors | `voting/broadcast.go` | Several for each height, on the event loop |
| Link states | `routing/link_state.go` | On a change of links, on the event loop |
| The process key of tunnels | `routing/packet.go` | Once, from the raw seed |
| The TLS certificate and handshakes | `transport/identity.go` | Each session, from the raw seed |
| Address records | `discovery/exchange.go` | On a change of address |
| Readiness signals, proposer reports and the pruning of records | `readiness`, `reporting`, `node/retention.go` | Occasional transactions |
| Restart reservations, governance transactions and the validator descriptor | `operations/upgrade`, `cmd/nerova`, `operations/setup` | Commands that read `node.key` |
