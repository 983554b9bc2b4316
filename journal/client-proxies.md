# The Go SDK behind a proxy

## Problem

The SDK submitted only on a bidirectional HTTP/2 stream. Behind nginx 1.22 with a plain `proxy_pass`, release 3's `nerova transfer` failed after 5 s: over HTTP/1.1 with a protocol error, and over HTTP/2 because nginx buffers the request and the stream never starts.

## Options

| Option | Result |
|---|---|
| A setting that selects unary calls | Users learn of it only after a failure. |
| Always use unary calls | Loses heartbeats, which failover during an upgrade relies on. |
| A new polling method | Release 3's nodes lack it. |
| Detect the proxy, and emulate the stream with `SubmitBatch` and `WaitForReceipts` | Chosen. Retries and verification stay in one place. |

A silent stream is either a paused node or a proxy. A unary call tells them apart, and the stream then gets at least 400 ms more, so that a node which has just resumed keeps its stream.

## Measurements

Four validators with 1 s blocks and nginx with its default buffering and body limit, on one 8-core machine with other load. One client sent 1,000 transfers a second for 18 s, once for each path. None failed.

| Path | p50 | p99 |
|---|---|---|
| Direct | 564 ms | 1,056 ms |
| `proxy_pass`, HTTP/1.1 | 589 ms | 1,092 ms |
| `proxy_pass`, HTTP/2 with TLS | 584 ms | 1,091 ms |
| `grpc_pass` | 604 ms | 1,109 ms |

`grpc_pass` carries the stream, but applies the limit of 1 MiB to its total and cut it at 1,049,536 bytes. So a stream that breaks while its node still answers also selects unary calls.

A proxy may also hold back a block stream. After one timeout, the client requests bounded ranges, whose responses end. That cost about 3 s once for each stream behind `proxy_pass`.
