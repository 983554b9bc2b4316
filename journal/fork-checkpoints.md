# A checkpoint names a block and the heights in dispute

## Problem

After a fork, release 3's runbook had every node set a checkpoint of a height and a validator set. Both chains have the same set, and `receipt verify` did not read the checkpoint at all. On real processes it accepted a receipt of the abandoned chain.

## Options

| Option | Result |
|---|---|
| Compare the hash at one height | Misses every receipt at another height. |
| Reject everything below the checkpoint | Voids all earlier receipts. |
| List the hashes of the abandoned blocks | Works offline, but fails open for a block that nobody kept, and lost blocks are one cause of forks. |
| An accumulator of block hashes in the header | Short proofs, but only from a new protocol version, and a receipt written before the fork still needs a node. |
| Link every lower block by parent hashes | A receipt that is a year old needs 31 million headers. |
| Link only the blocks above a common height (chosen) | The cost follows the length of the fork. Older and later receipts verify offline as before. |

The common height defaults to 0, so omitting it costs fetches or gives an error, and never accepts a wrong receipt. A checkpoint of release 3 still opens. `receipt verify --home` refuses the receipts up to its height, because it cannot decide them.

## Limits

Blocks above the checkpoint are [only compared with a node](checkpoint-below-abandoned-end.md), so it must be at or above the end of the abandoned chain. Linking them too would need every later header.

Transitions are not linked. The headers after an old transition are pruned, and every client would then fail. Nodes keep the validator set's hash in the checkpoint for the same reason: it can be checked after pruning.
