# What one faulty validator can occupy

## Problem

Reading the dissemination code showed three resources with a limit on the total but none on one peer's effect. Unit tests in `internal/consensus/replica` reproduced each. The simulator had missed them, because its verification takes no time and it does not count memory. The sizes below follow from the limits; none was measured on a network.

| Resource | What one validator could do | Change | Rejected by reasoning |
|---|---|---|---|
| The verification queue, served in order | From the second or third rank, queue 28 MiB of invalid signatures ahead of the proposer's segments. With four validators, that is half of all heights. | Verify a segment only if its proposer is accepted in the current round, or an accepted proposal names it. | A lower priority: a running 4 MiB batch is not preempted, so it would still delay each wave. |
| 64 MiB of early messages | Fill them for good with 16 shards of a distant height. | Evict from the peer that holds the most. | An equal share for each peer is smaller than one segment at 150 validators. |
| Drafts and the mempool | Retain a whole message with each accepted transaction, because decoding aliases its input. | Copy the transactions if less than half of a batch is accepted, and all those of followers. | Always copying hashes every transaction again on the proposer's event loop. |

## Cost

When nodes disagree on who is live, a node starts to verify the new proposer's segments only once it agrees. It would not have prevoted earlier.

## Limits

- The accepted proposer of the next height can delay each wave of the current one by one batch of invalid signatures.
- One sender can request all of a proposer's credit. The others then forward only their allowance, which follows their recent share of blocks.
