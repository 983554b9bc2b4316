# Recovery after a power loss is bound by the first touch of memory

## Problem

After a power loss on the 150-validator fleet, blocks resumed only 6 to 9 s after the processes had started. We blamed the replay on a cold page cache.

## Method

Validators with 10 million accounts ran at 10,000 tx/s on one 8-core virtual machine, and lost power or were killed. Each variant then started from a copy of that disk on 2 cores. The page cache was dropped and the machine left idle for at least 12 s, so that the guest returned its free memory to the host. Without that pause three cold starts took 1.2 to 2.0 s and showed no problem. The log line `opened the data directory` has the times.

## Heap population

With 3 blocks to replay:

| | Opening the block log | Replay | Start to handshake |
|---|---|---|---|
| Population in calls of 32 MiB, two runs | 2.9 s | 3.1, 3.2 s | 6.4, 6.3 s |
| No population, one run | 0.3 s | 1.3 s | 1.7 s |

The populating thread had the lowest priority, but a `madvise` call blocks the other threads' `mmap` calls. With calls of 2 MiB, which came with the present state store, the log opens in 0.2 to 1.3 s. The handshake followed 7 ms after the replay, so dialing is no factor on loopback; we did not time it on the fleet.

## Replay

With the present store and 15 blocks of 10,000 transfers to replay, two runs each:

| Variant | Log and replay, s | User CPU, s | Resident, GB |
|---|---|---|---|
| Hash the state after every block | 4.3, 5.5 | 2.6, 2.7 | 1.7 |
| Hash it once, after the last block (kept) | 4.4, 4.0 | 1.8, 1.5 | 1.7 |
| And start the heap policy after the replay (kept; measured with `GOGC=200`) | 3.2, 3.1 | 1.9, 1.9 | 0.9 |
| And read pages with direct I/O | 3.5, 3.4 | 2.0, 1.9 | 0.9 |
| And prefetch all blocks' keys in one sorted pass | 3.7, 3.3 | 2.2, 2.0 | 1.0 |

The heap policy collects nothing below 896 MiB, so during a replay all garbage went to fresh pages.

The page cache guess was wrong. With 18 blocks, the replay took 5.4 s from a warm cache and 4.8 s from a cold one. The sorted prefetch cut 85,000 disk reads to 48,000 and gained nothing.

Hashing once skips the state roots in between. The node checked them when it committed those blocks; every other header field and the last root are still checked.

## What remains

The replay loads about 440 MB of leaves into fresh memory, and 3.5 s of its 5.4 s of CPU time is in the kernel. More frequent checkpoints would shorten it, at a cost to every block. We did not try that, and did not repeat the power loss on the fleet.
