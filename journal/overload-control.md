# Overload must not feed itself

## Problem

The baseline met its first burst of 10,000 tx/s with a store that could do about 7,000, and never recovered, although the load fell back to 3,000 a minute later. It committed only empty leaderless blocks for up to 140 s at a time (see [baseline.md](baseline.md)). Three loops kept it there:

1. A failed round leaves a backlog, so the next proposal was larger and failed too. The block limit halved from 48,000, not from the size that failed, and every restart reset it.
2. Each of 150 nodes forwarded up to a whole block of its backlog to each new proposer. The proposer drowned before it could propose, and since no proposal was seen, nothing shrank.
3. Admission tightened only after full blocks. Empty blocks looked like spare capacity.

Small clusters hid the second loop: seven senders cannot swamp a proposer.

## Block limit

| Option | Result |
|---|---|
| A fixed limit | Wrong by a factor of five between cached and cold state on the same machine |
| Multiplicative increase and decrease on commit time (baseline) | Needs many blocks to converge, and a burst fails before it has learned anything |
| Proportional: count × budget / duration | Most of a small block's duration is network delay. At 3,000 tx/s it predicts 8,700 and would throttle a burst that fits. Rejected by arithmetic |
| Spare time divided by twice the local cost per transaction; proportional only above the budget (chosen) | Predicts the next size from one block |

The limit is the median of three estimates, and drops below the failed size at once when a round with a block times out. The duration is measured to the certificate, not to the local commit, so a slow machine does not mistake its own lag for the network's.

Longer timeouts are the last resort, used only once blocks are near the minimum. We first raised them after any two failed proposals; the simulator then showed gaps over 5 s on a slow link where a smaller block would have done.

## Forwarding and admission

Under a backlog, or after a failed round, a node forwards at most 1.5 times its recent share of a block, so all nodes together send about 1.5 blocks. Otherwise it may send a whole block, because all load may enter at one node.

Its pool then holds eight, four and finally two blocks' worth of that share. A refusal counts as infinite latency, so the first steps must absorb the 3 s backlog of a failed round; the last keeps the queue at about 2 s under lasting overload.

A proposer reserves a quarter of the count and of the bytes in equal shares, so that one sender cannot crowd out the rest.

[Credit](forwarding.md#credit) later replaced the whole-block allowance, and the pool steps became twelve, six and three shares, to absorb a 4 s gap.
