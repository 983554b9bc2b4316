# Dashboard and metrics

## Problem

Monitoring must not slow the event loop that it observes. Two things run on that loop: status queries, and the delivery of a block's receipts, where latency is known. Monitoring must also work when the node is in trouble: restarting, cut off, loading a snapshot or blocked.

Timings are from one run on a shared 8-core machine at a load average near 35, so only their ratios mean much.

## Recording latency

`go test ./internal/node -bench RecordBlock` records 40,000 receipts in batches of 100.

| Option | Time on the event loop per block |
|---|---|
| `prometheus.Histogram.Observe` per receipt | 2.0 ms |
| One weighted observation per batch (chosen) | 0.12 ms |
| One unweighted observation per batch | Not built: a batch of 4,000 would count as much as a batch of one |

The library has no weighted observation, so the node has a small histogram of its own. The same type, kept per block, gives the dashboard its quantiles. The gain shrinks with the batch size and is gone at one.

## Getting data to the page

| Option | Judgment |
|---|---|
| The client API | A browser would have to decode canonical headers, and local latency is not part of that API. |
| A server-sent event stream | `EventSource` cannot send a token, and a stream needs resumption after each restart. |
| One JSON poll a second (chosen) | Stateless. 30 kB and 0.4 ms per viewer at 150 validators (`go test ./internal/node/dashboard -bench Poll`), off the event loop. |

Only the last was built. Recent blocks come from the block log, so the throughput plot is complete after a restart. Latency is in memory; an open page keeps what it has seen, and a new one starts at the restart.

Probes need no token, and `GetStatus` blocks while the event loop does. Calling it directly would leave one goroutine per probe behind a blocked loop. Probes, scrapes and viewers therefore share one query, at most four a second, and wait for it with a timeout.

## Wrong first attempts

- Liveness was unknown on every node that does not vote. That hid who is offline from a validator that waits for a quorum at start, which needs it most. Only a follower now hides it.
- The first screenshot of a lost quorum showed release 1 in an orange close to the red of offline validators. The key figures also kept the last throughput and latency during a halt.
- At 150 validators, five offline squares were hard to find among 106 check marks. The operator's whole cell is now marked.
- Operator names were escaped as free text. The validator set restricts them to lower-case ASCII, as a test fixture with markup found out.

## Not tested

The page was seen with 4 and 14 real validators. The 150-validator layout, the divergence report and the evidence table are tested against a fake node. The systemd unit passes `systemd-analyze verify` with an exposure level of 1.4, and its filter allows all 54 system calls that `strace` saw in a start, a backup and a stop. It has not been started under systemd. `govulncheck` could not reach its database.

## Tabs that outlive an upgrade

Old scripts misreported payments of a newer format. Comparing release numbers would miss a patched build, so the page compares a hash of its files with one in each reply, and reloads at most every 10 s, in case a load balancer mixes releases. Release 4's scripts compare nothing, but they show an error's message. The node therefore refuses a browser's request that lacks the hash, and asks for a reload.
