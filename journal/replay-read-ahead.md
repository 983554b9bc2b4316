# Replay reads ahead

## Problem

Replay of a state that exceeds memory ran at 10.6 blocks/s on two cores, and left 0.6 of them idle. A range read its leaves, was executed, hashed and appended, and only then did the next one read. With two walks for each core, at most 1,024 reads were in flight, and none for half of the time.

## Decision

- The fetcher verifies certificates as blocks arrive, and reads the leaves of the verified blocks into the cache.
- A range takes at most 42% of the leaf cache, and the blocks after it as much.
- A savepoint continues during its syncs while the node is catching up.
