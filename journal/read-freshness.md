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
