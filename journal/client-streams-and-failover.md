# Client streams, failover and verification

## Problem

The main job's p99 is measured at the client, so the SDK is on the critical path. On the reference fleet a small message costs 250-300 µs of CPU to send and receive, and one client process drives up to 10,000 tx/s over 30 to 150 nodes. One call per transaction would be 20,000 messages a second, or 5-6 cores, and would carry a 7 KB certificate with every receipt: 70 MB/s. That arithmetic ruled out unary calls; they were not built into the SDK.

## Packets

The SDK keeps one bidirectional stream per node. Command: `go test -run xxx -bench Settle -benchtime 3x ./client`. Client, API servers and fake nodes share one process, on loopback without TLS, and the CPU time covers all three. The 8-core machine had a load average of 35-60 and each row is one run, so trust the write counts and read the CPU times as ±25%.

| Variant, 10,000 tx/s | Nodes | Client socket writes/s | CPU µs/tx |
|---|---|---|---|
| Chosen (two runs) | 30 | 1,835; 2,018 | 55; 69 |
| Without the 15 ms batch interval | 30 | 9,220 | 137 |
| Without joining each message to its prefix | 30 | 3,647 | 72 |
| Chosen | 150 | 2,950 | 76 |
| Fixed 15 ms interval | 150 | 9,777 | 140 |

- **Prefix.** Connect writes a message's 5-byte prefix and its body separately into a pipe, and `net/http` flushes a frame for each read of the pipe. `envelopeReader` joins them, which halves the packets.
- **A wrong guess:** that a fixed interval per node suffices. At 150 nodes each stream gets one transaction per 15 ms, so nothing was batched. The interval now grows with the number of busy streams. This costs up to 60 ms of latency at 150 nodes and nothing below 38.
- **A smaller gain than expected:** the server waited 2 ms so that a block's receipts share a response. That reduced the responses of a run from 239 to 176, with no visible change in CPU time. We later removed it, and let a stream send 8 requests without a pause. By arithmetic these save 2 ms and 2 to 4 ms; neither was measured.
- Through one fake node the client offered 50,000 tx/s and reached 49,972 and 46,993 in two runs, at 29 and 37 µs/tx, with no refusal under the default limits.

Nodes hold different valid certificates for one header, so the cache is keyed by the header's hash, and a receipt gets the cached certificate instead of the unverified one that came with it. One mutex covers the signature check: 150 simultaneous arrivals wait for one check.

## At 30,000 tx/s

Four validators of 2 cores and two client machines of 8, one run each.

| Finding | Change | Result |
|---|---|---|
| Building receipts held the event loop for 21 to 76 ms per block | A delivery goroutine, which sends the oldest 512 first | No time on the loop. The work itself is no faster |
| The SDK's tick visited every submission under its mutex: 8% of the client machine's CPU, and 23% under overload | It visits only delayed submissions; one subscription per context; no allocation under the mutex | With the next row, the generator's lateness fell from 19 to 2 ms at p99, and from 42 to 8 ms at p99.9 (the later run had 36,000 tx/s) |
| The checker's signature batches occupy all of Go's threads | Twice as many threads as cores on client machines | Not measured apart |

We expected the Merkle paths to matter and planned to send their shared hashes once. They were 2% of the node's CPU to build and 5% of the client's to verify, so we did not.

## Choosing a substitute

| Problem | Change | Result |
|---|---|---|
| Round-robin chose another region four times out of five | The node with the shortest time to a first response byte | Not measured; it saves that round trip for the traffic of each restarting node |
| With 8 of 25 nodes paused, p99 reached 4.5 s, and 3.9 s again seven seconds later. Both fit a substitute that was idle and also paused | Probe idle nodes after 1.5 s without a receipt, and prefer those that answer at the current height | With 7 of 8 fake nodes paused, the second copy reaches the healthy one |
| A restarted node has cold caches and few peers | Its substitute keeps the traffic for 8 s | No gain on 8 validators with ten restarts: p99 1,106 and 1,103 ms. Kept for large states and sets, where it was not measured apart |

## When to send a second copy

These options were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| A 2 s timer per transaction | A 3 s block gap at 10,000 tx/s resubmits at least 10,000 transactions just as the network recovers. |
| Hedge when other nodes deliver blocks | A client with one busy stream sees no other node. When a third of the validators pause, no block comes until the gap ends, which is too late. |
| Retry a failed node after a fixed time | A paused node then adds 2 s to new transactions in every period. With a third of the nodes paused, that sets the p99. |
| **Heartbeats, missed blocks and a small budget** | Chosen. |

A node that owes outcomes sends a heartbeat after 1.25 s, which a busy stream with 1 s blocks does not reach. Silence for 2 s thus identifies the node, not the network, and moves all its transactions. A node that sends heartbeats but never forwards is found by the budget of 10 copies a second: their receipts are blocks that it missed. Only a heartbeat restores a node's health, so no transaction serves as a probe.

## When a refusal is the result

A caller who sees a refusal may sign the payment again, so a refusal is withheld while any copy may commit. The client sends nothing before the stream's first heartbeat. That costs a round trip on a new stream, which `Connect` removes, and makes a failure to connect unambiguous.

The first version took every refusal to mean "not admitted". That was wrong: a node also answers `unavailable` when it stops waiting for transactions that it has already forwarded. Refusals now carry `was_admitted`. The first version also accepted `expired` from one node, given a certified later block. That proves that the transaction will not commit, not that it did not, so a second node is now asked. A proof of absence would need the results of every block in the 5-minute window.

Withholding was also too strict. The history checker found 3 of 44,300 lines unanswered in a run with killed nodes: each used an inactive format, lost its first node in flight, and waited minutes for `expired`. The version never decreases, so a later verified block without the feature shows that the lost copy was not admitted, and the client then returns `feature_not_active`. "Later" first meant three heights above the refusing node, and after the failure by the local clock.

Invalid transactions had the same wait. The client now decodes a `malformed` payment itself, and asks for a proof that the asset or the sender's balance entry is absent, since neither is ever removed. With a node paused and then killed, 57 of 2,561 invalid lines were unanswered before, and none after.

A review found the flaw in "later": a request in a paused node or a partitioned socket can arrive after the proof, when the account may be funded. No rule in the client can exclude that. Each request now carries `max_block_time_ms`, which the node compares with the state that admits it, and the proof must be of that time or later. Clocks then affect only liveness. The slowest refusal in that run went from 4.1 to 7.0 s. A shorter window would refuse requests that queue under overload.

## Retired validator sets

Checking that a set was eligible at the header's height is not enough: a retired quorum can forge a block at one of its own old heights and put a new transaction in it. The client therefore also requires that the block's time precedes the next known transition and lies within the transaction's validity window. A node can also omit a pair of transitions that restores the previous set and still present a list that links, so transitions are merged into the known list at any height, not only appended.
