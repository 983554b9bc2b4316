# Leaving a node that is silent, cut off or behind

## Problem

Release 4's Go SDK left a silent node after 2 s, and the TypeScript client after 5 s. A node that still answered kept its clients even longer, although it was cut off, lagged or had just restarted. In rolling restarts on 150 validators the slowest receipt took 6.2 s while no block gap exceeded 1.3 s.

## Silence

Nodes send a heartbeat every 150 ms while a stream has pending entries, and the client allows 500 ms. A heartbeat no longer passes through the event loop, whose delays would look like failures. 10,000 waiting streams would need 67,000 heartbeats a second, so the interval grows beyond 600 streams, and each heartbeat announces it. A client that was itself paused for 250 ms restarts its timers.

A false suspicion must be cheap: the first copy stays, and the next heartbeat makes the node usable again. Release 4 avoided a silent node for up to 8 s, which a client with one endpoint would now pay for each short stall.

## The substitute

If a third of the nodes pause together, one blind failover in three lands on another silent node. Of 100,000 clients, one would expect ten in a row (calculated).

| Option | Result |
|---|---|
| Release 4: probe every node, and prefer one heard within 1.5 s | With a timeout of 500 ms, that includes the paused nodes. 100,000 clients would open 15 million connections. |
| Send each transaction to several nodes | Not built. Three copies still fail together for one client in 27, and the proposer gets every copy. |
| Use only a node that has answered since the latest sign of any failure; probe four per 50 ms, from 250 ms of silence | Chosen. The probes overlap the timeout. |

`go test ./client -run '^$' -bench Failover` has 200 separate clients and 30 fake nodes, of which 10 pause:

| | Median | Slowest |
|---|---|---|
| Release 4, two runs | 2.4 and 2.5 s | 4.1 s |
| Release 5, three runs | 0.51 to 0.52 s | 0.52 to 0.55 s |

With ten validator processes on loopback at 1,000 tx/s and three of them failing for 8 s, one run each, the slowest receipt fell from 3.0 to 1.1 s for a pause, and from 3.0 to 2.0 s for a partition. No block gap exceeded 1.1 s in any of the four runs, so this is the clients' gain alone.

The TypeScript client has no stream. A server stream of heartbeats would look silent behind a buffering proxy, so it polls `GetHeartbeat`. The first version polled once for each call, and aborted the poll at its end, which closes an HTTP/1.1 connection.

## Nodes that answer but are slow

Refusing work at a node that lags would stop a client with one endpoint, and every client in a slow network. The node therefore only reports that it is *degraded*, and a client moves if it finds a better one.

- A node behind a certificate still forwards. Its clients await the IDs elsewhere, which adds nothing to the proposer's load.
- A node that is cut off or has just started may not forward, so its clients send the bytes again. Consensus needs 1.2 s of silence to know; advice can be earlier, at 800 ms.
- Each healthy node takes the new traffic of at most one degraded node. Otherwise the last healthy node of a saturated network would get all of it.

The gains of these three were not measured apart.

## Backlogs

At 60,000 tx/s, 150 validators committed about 52,000 a second. The median wait was 7 s, but p99 was 41 s. Full blocks serve all nodes equally, so the nodes with the most traffic held the whole backlog, and a substitute kept its extra traffic however long its queue grew. The client now moves new transactions from a node with overdue ones to an equally near node with under half as many.

Twelve local validators, built with blocks of at most 3,000, got 3,600 tx/s for 24 s with a Zipf exponent of 0.8 over nodes. Two seeds:

| | Median | p99 |
|---|---|---|
| Before | 1.4 and 1.3 s | 17.6 and 18.9 s |
| After | 2.6 and 2.8 s | 9.1 and 10.2 s |

One shared queue would give about 5.8 s (calculated). The median rises because the wait is now shared.

## Reads

A read waited 4 s, its call timeout, at a paused node. A shorter timeout would cancel large statement pages, and a second copy of each slow read would double the load of a busy node. A read that takes 250 ms now starts the same probes as a submission, and leaves only a silent node for which a substitute is confirmed. On loopback, a connected client's read at a paused node takes 0.57 s, and a new client's 1.0 s.

A large response on a slow link can delay the heartbeat behind it. So only the first pass over the nodes leaves early, or the only archive might never finish an answer.

## Wrong guesses

Waiting for a confirmed substitute changed every path that had assumed an immediate one. A resubmission went to an unavailable node for its stored receipts; a copy returned to the node that had just sent a false refusal; a far node won because it answered first; and a large backlog was refused as `overloaded`. Existing tests found the first three, and reading found the fourth.

After 20 s without a quorum, release 4's retry timeout of 15 s could end submissions as `unavailable`. It is now 30 s. Suspending it while nodes answer would make a command wait for the expiry during a halt.
