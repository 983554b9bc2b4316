# A node proves that it is current with a probe

## Problem

A node counted as current for the block interval plus 4 s after each commit. But a commit shows when a block arrived, not when it was decided. On release 3, a validator that was paused and cut off committed the blocks in its sockets when it resumed, and served height 10 of 40. With a growing inbound delay it would stay current without limit.

## Options

| Option | Result |
|---|---|
| Compare block time with the local clock | A slow local clock hides any delay, and block time may be wrong by 10 s. |
| Detect a pause by a gap in the monotonic clock | Misses delays in the network. |
| Require an own vote in the certificate | Our first idea, and wrong: a late node adds its own vote to old ones. |
| Use the transport's pings | A pong holds no height, and overtakes the messages that wait for the event loop. |
| Ask a quorum at each read | Exact, but adds a wide-area round trip to each read and lets clients drive peer traffic. |
| Ask a quorum periodically, and count from the time of sending (chosen) | Needs only the local monotonic clock. |

The probe is the restart handshake's `Hello`, which releases 1 to 3 already answer with their height. Its nonce is the process's nonce plus the send time, so no table of probes exists. An answer counts once the head has reached its height, which keeps a node current that is always one block behind.

By calculation, 150 validators each send 3 x 149 small messages per 1.5 s: the probe, its answer, and the status that follows. That equals the number of their votes, without any signature check or disk write. A longer interval would leave less than 3.5 s of slack, and an expired proof also refuses submissions. We have not measured the cost on the reference fleet.

## Followers

A follower has no quorum to ask, and an answer only shows that it is level with a peer that may be stale. Letting peers answer only while current would add 5 s at each hop, and two followers could keep each other current. A lease passes on the remaining time instead, which only shrinks. Beside earlier releases only block time is left. It is read against the median of the local and the peers' clocks, and of two the later one, so that a wrong clock errs toward `unavailable`.

## Checks

The simulator compares every node that is current with the true commit times. With the old rule, a validator whose messages arrive at half their rate violates the bound after 13 s. None of the 50 fixed seeds found that, so the scenario is scripted.

## Votes as probes

On the reference fleet, the probes doubled the consensus messages, from 298 to 607 per validator and second, and the CPU use rose from 0.41 to 0.57 core. Each packet costs there, whatever its size.

| Option | Result |
|---|---|
| Probe less often | Takes the slack before the proof expires. |
| Commit to the parent's voters in the header | Needs a protocol version. |
| A bitmap of the parent's voters in each prevote (chosen) | 19 bytes for 150 validators. It differs from our first, wrong idea in that the peer vouches for the order: it had this node's vote before it left the height. |

The bitmap is unsigned, so it counts only from its voter's session or tunnel. An earlier process may have sent the acknowledged vote, so heights up to the handshake's bound date nothing. A validator still probes when its proof is 2.75 s old at 1 s blocks, which covers stalls and earlier releases. At first that probe also followed 1.1 s without a vote, in place of the router's keepalive. Its replies then loaded the slowest voter of every late round, and lagging validators cost all others 600 messages a second in the simulation. A silent validator now sends only its status, and one that is catching up does not probe. The transport's idle ping remains, but needs 1.5 s of silence.

In the [fault simulation](fault-simulation.md) at 3,000 tx/s, messages fell from 682 to 397 per second and CPU use from 0.43 to 0.33 core, heartbeats included. One fleet run, with cheaper transfers as well, took 0.35 core.
