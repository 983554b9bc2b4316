# Peer transport

A validator exchanges a burst of small messages with 149 peers every second, over round trips of up to 200 ms. On the reference machines a small message costs 250-300 µs of CPU. A block must commit within 5 s of a partition's end, yet a slow peer must not be disconnected.

All figures are from loopback on a shared 8-core AMD EPYC machine, Linux 6.18, at load averages of 15 to 80. Counts of system calls and bytes are reliable; times are noisy. Nothing here was measured over a long round trip.

## One session of three connections

QUIC would provide lanes for one handshake, but earlier measurements put it at 56-77 µs per message against 14-25 µs for TLS over TCP. One TCP connection would put votes behind lost shards. So each lane has its own connection, and the three start and end together: the layer above sees one event, after which it resends.

For simultaneous dials, "the lower key's dial wins" is the usual rule. It reports a connection and then replaces it whenever the other dial finishes first. Instead the lower key has the last word on each complete candidate, which costs at most one more round trip: 3.5 to 4 for a first dial, one more for a retry. One ping of the existing session then separates simultaneous dials, half-open sessions and duplicate keys. Only a pong counts as proof of a second process, because other bytes may be left over from one that has exited.

## Recovery from an outage

12 nodes each send two votes and one 8 KB message a second to every other, and once on connecting. nftables, in a private network namespace, drops every packet. Milliseconds from the end of the outage until all 264 flows have delivered again, one run each:

| Variant | 2 s outage | 4 s | 15 s |
|---|---|---|---|
| Plain TCP (Reno) | 1,743 | 3,565 | 14,312 |
| Socket options only | 994 | 969 | 571 |
| Detection and redial only | 1,541 | 788 | 403 |
| Both | 999 | 1,398 | 395 |
| Both, after the changes in the next section | 962 | 302 | 271 |

The options (`TCP_RTO_MAX_MS` of 1 s, `TCP_THIN_LINEAR_TIMEOUTS`, BBR) suffice on this kernel. The first exists only since Linux 6.15, and none notices a dead peer behind a proxy, so detection stays. The 1,398 ms was not explained. A first series was discarded: its outage began before the mesh had formed. In it, with nine such experiments running at once, reconnection took up to 1.1 s.

Closing a session after a short silence would disconnect slow peers. A silent session therefore stays in use while its replacement is dialed. With the final code:

| Fault | Result |
|---|---|
| 1% loss for 50 s, 66 sessions | No disconnect |
| 10% loss for 50 s | No disconnect (one session, before the next section's changes) |
| SIGSTOP for 5 s | No disconnect |
| SIGSTOP for 30 s | All 11 peers reconnected 101 ms after SIGCONT |

## Wrong guess: a pong always beats a handshake

The first version replaced a stalled session as soon as a new handshake completed, reasoning that a slow peer answers a ping sooner than it completes three TLS handshakes. The test that connects one node to 149 disproved that, under the race detector on two overloaded cores. Stopping the test process for 20 or 40 ms after every 5 ms reproduced it and showed a second defect: handshakes shared the CPU, all missed the 5 s timeout together, and started again.

| Process stopped for | Before | After |
|---|---|---|
| 20 of 25 ms | Failed after 386 s: 11 working sessions replaced, 1,601 logged handshake timeouts | Passed in 37 s |
| 40 of 45 ms | Failed: not connected within 60 s | Passed in 88 s |

Three changes were made together and not measured separately:

- Replacement is immediate only if the kernel is retransmitting. A slow process's kernel still acknowledges, so it gets 1 s plus the duration of the new handshake to answer.
- Handshake timeouts count ticks instead of time.
- The ticker yields before each tick, so ticks slow down with the length of the run queue.

Without the race detector, that restart takes 0.4-0.8 s on 2 cores, which run both sides of all 447 handshakes.

## System calls

`BenchmarkBurst` on 2 cores, median of three, both sides in one process. Each row removes one mechanism. Cells are reads / writes / CPU µs per burst.

| | 32 × 200 B | 60 KB | 1 MiB |
|---|---|---|---|
| All | 2 / 1 / 61 | 2 / 1 / 112 | 12 / 9 / 3,157 |
| Without coalescing | 17 / 32 / 406 | 2 / 1 / 129 | 11 / 9 / 2,987 |
| Without the write buffer beneath TLS | 2 / 1 / 63 | 4 / 4 / 198 | 22 / 65 / 3,321 |
| Without the read buffer | 2 / 1 / 66 | 3 / 1 / 140 | 35 / 9 / 3,044 |

One 200-byte message costs 2 / 1 / 23. At 1 MiB the CPU differences are within the noise on loopback. The second read of each burst only returns `EAGAIN`; Go's poller offers no safe way to wait without it.

## Memory

Buffers are pooled and held only while they contain data, and a writer goroutine exists only while there is output. `BenchmarkIdleMemory` still showed 149 KiB per peer after large messages: `crypto/tls` reads ahead into a buffer that doubles and never shrinks. Ending each read from the socket buffer at a record boundary brought that to 75 KiB.

## Slow start after idle

After 1 s of idleness CUBIC's congestion window fell from 1,644 segments to 51, while BBR's stayed at 428 (`TCP_INFO`, MTU 1,500). The sysctl that disables this is not per socket, but the algorithm is, so sockets request BBR. BBR also paces its bursts; whether it is a net gain at 200 ms remains to be measured.

## Dials to stopped peers

With 49 of 150 validators killed behind proxies, dials took 45% of the survivors' CPU time on the reference fleet. A proxy accepts the connection, so each retry began three TLS handshakes, about 300 a second in all. Some machines of that run had lost half of their CPU time to other guests, and rounds that needed them failed, once for 6.3 s. A retry now opens the other lanes only after the first handshake, and peers whose host refuses or closes the connection share 16 dials a second. A peer that starts dials everyone itself, so that delays no restart. Unanswered dials keep their rate, because they end a partition.
