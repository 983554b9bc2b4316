# Cutting single links

## Problem

A partition divides validators into sides, and within a side everyone is connected. Firewalls and routes fail one link at a time. Neither the runner nor the liveness check could express that, so no test showed that one missing link halts an exact quorum.

## What a one-way cut does

| Option | Assessment |
|---|---|
| Drop one side's messages and let handshakes pass | The proxy would have to terminate TLS with the validators' keys. No packet filter behaves this way. |
| Hold one direction of open connections, and drop new ones | Chosen. A TCP handshake needs both directions. |

The side that hears nothing closes its session, after which the link carries nothing. The checker therefore counts a one-way link as missing. Counting the surviving direction would demand blocks from networks in which TCP delivers no message.

## When a quorum is connected

| Option | Assessment |
|---|---|
| Connected components | Exact if every validator relays. Releases 1 to 3 do not, so it reports stalls that they never promised to avoid. |
| Exact search for validators that all reach each other | A maximum-weight clique, which is exponential in the worst case. Not built. |
| Remove the validator that misses the most power, and repeat | Chosen. It is exact when reachability is transitive, and otherwise errs only toward silence. |

The 5 s limit applies with up to two intermediaries. Longer paths get 20 s, the limit that the simulator uses under Byzantine faults. That number is a choice, not a measurement.

With three of four validators running and one link cut for 15 s, before any release routed around it, the check reported a stall of 15.7 s, and of 15.5 s for a one-way cut. The same stall on release 3 was no violation. Judging a stall of 150 validators with 10% of their links cut took 0.1 s.

Each network event used to save every local validator's record. A random topology has one event for each link, so the monitors now save changed records instead. 1,111 events took 19 ms with one local validator and 197 ms with 150, without processes, on a loaded machine.

## Descriptors behind a paused validator

Two runners of a fleet failed with 20,000 open descriptors while 49 validators were paused for 60 s. The kernel of a paused process still completes connections. Each peer gave up and redialed; the proxy passed on the half-close, and waited for an answer that could not come.

The listen backlog of a paused validator with three peers grew by 18 connections a second: each peer opens three lanes every 0.5 s. With 100 peers that makes 1,200 descriptors a second in the proxy.

Closing both sockets at any half-close would lose the data that a draining peer still sends. Handling only established connections is not enough either: once the backlog is full, the proxy's own dial hangs for 20 s, which is 24,000 descriptors at that rate. The proxy now watches the dialer from its ClientHello on, and releases everything if it closes without another byte. 60 abandoned dials left 120 descriptors before, and leave none now. During a pause of 27 s a runner stayed between 82 and 92 descriptors.

The redial rate is the transport's, and fills a paused validator's backlog without a proxy too.
