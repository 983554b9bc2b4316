# The upgrade check executes blocks on state proofs

## Problem

Before a swap, the new binary should re-execute real blocks beside the running node without disturbing it. It needs the state before each block, and the node keeps only the latest.

## Options

1. Open the data directory read-only and replay from the last checkpoint. This was the first plan. The running store reuses pages after each checkpoint, so the reader races it and sees false corruption. It also loads the inner hashes a second time: 4 to 8 GB for 400 GB of state (estimated).
2. Take a backup and replay on it. Correct, but it copies 400 GB to check ten blocks.
3. Have the node send a witness with every key that it read. No state is pinned, but a new binary that prefetches one more key would fail for no reason.
4. Have the node pin one view and prove whatever keys it is asked for (chosen). The new binary builds a partial trie, executes, and computes the state root itself. The node's side is two calls that know nothing of the rules, which matters because it is frozen in the older release.

A proof shows only the hash of a sibling, but a leaf that shrinks merges with a sibling leaf. The check therefore fetches the sibling whenever a leaf shrinks. A property test compares its roots with those of the whole trie; 3,000 sequences of 30 blocks passed.

## Cost

One run beside a validator of `nerova devnet run --validators 4 --duration 30s --rate 3000 --accounts 300000 --account-skew 0`, on 8 shared cores at a load average of 30: 10 blocks with 29,990 transactions took 12.5 s, 3.5 CPU seconds and 81 MB. No round failed. We made no control run, so the effect on latency is not measured.

## Limits

It checks the blocks that commit while it runs, so it needs a live chain. It does not exercise the new binary's page store or block log; the rolling upgrade and rollback tests cover those.
