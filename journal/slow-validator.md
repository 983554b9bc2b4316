# A validator that is short of CPU must not add work

## Problem

On 150 two-core virtual machines at 10,000 tx/s, two validators ran about 15 times slower than the rest. With 49 others down the quorum needed them, and blocks stopped for 15 and 17 s. No profile covers either of them, so the evidence is their logs, their CPU time and the code.

The machines were slow by themselves. The host stole 45% and 47% of their time, and in all seven runs both opened their data at least 7 s after a typical validator. Three mechanisms of the node make such a machine slower still.

| Mechanism | Evidence |
|---|---|
| The [population of memory](memory-first-touch.md) paused in proportion to the process's CPU time. A process that cannot get its cores looks idle. With `c` cores of 2 in total, the duty cycle `d` obeys `d = 1 / (1 + 4(c - d))`, which has no solution below `c` = 0.75: the pauses vanish. | The two used 0.5 to 0.8 core on average. Reproduced below. |
| A block request timed out after about a second, also when its response only waited for the CPU. The whole window was then requested, read and decoded again. After an empty block the window is largest and the timeout shortest. | One validator committed 2 blocks in 31 s when blocks of up to 65,000 transactions followed an empty one, and later 1.2 to 1.8 a second. Its memory peaked at 2,882 MiB, the median's at 1,935. This is an inference: we have no count of its requests. |
| Downloaded blocks and status requests shared one event queue with the live shards of 150 peers. | Its progress report, which uses that queue and is due every 10 s, was absent for 16 and then 31 s. |

We also suspected stop-the-world pauses. On eleven restarted validators they summed to at most 61 ms.

## Options for background work

| Option | Verdict |
|---|---|
| Suspend it while the status is `catching_up` | Not built. A slow validator also has the status `voting`, and a replay of hours gains from warm memory. |
| Read steal time from `/proc/stat` | Not built. It misses container quotas and other processes. |
| Sample the scheduler's running and runnable goroutines (chosen) | Demand does not depend on who withholds the cores. After a busy sample, the process must stay idle for as long as the last step took. A process that is never idle gives at most 3% of a core. |

A synthetic program on 2 cores hashed in two foreground goroutines and in background steps of about 10 ms. These are units of work in 4 s:

| Foreground | Before: foreground, background | After |
|---|---|---|
| Idle | 0, 3,112 | 0, 2,968 |
| Busy for a third of each second | 1,997, 1,920 | 2,246, 2,200 |
| Always busy | 6,583, 384 | 6,706, 80 |
| Always busy, beside four spinning processes | 1,477, 760 | 2,258, 16 |
| The same, repeated | 1,104, 576 | 2,103, 24 |

## Options for downloads

| Option | Verdict |
|---|---|
| Exponential backoff | Not built. Every silent peer would cost up to eight times as long. |
| Extend the timeout while the peer's bytes arrive | Not built. A faulty or slow peer would control it. |
| Time out only at an instant when this node is idle, or 10 s late (chosen) | An idle node has read every response, so the fault is the peer's. |

The sync lane also has its own event queue now. Both changes have unit tests, but neither was measured alone: the benchmark below has too few peers to fill a queue.

## Result

`bench-rejoin -accounts 3000000 -blocks 60 -transactions 10000 -rate 100 -baseline 1s` returned a validator on 2 cores, at 63e1294 and at 9827fb8. `experiments/firsttouch` emulated the expensive first touch. Other work loaded the machine. These are the seconds of each replay:

| First touch | Spinning processes on its cores | Before | After | After, with incremental release |
|---|---|---|---|---|
| 17 µs | 0 | 7.4, 7.8, 9.5 | 4.1, 5.7, 7.5 | 6.2, 6.6, 5.1, 6.3 |
| 17 µs | 4 | 22.8, 26.3 | 16.4 | 20.2 |
| Native | 0 | 4.5 | 4.3 | 4.4 |
| Native | 4 | 11.1 | 12.6 | 12.7 |

The last row may be a real cost: where a touch is cheap, a starved node now stays longer with a small heap and cache.

The incremental release gave each populated 64 MiB of the heap reservation to the allocator at once. We expected it to recover that cost. It showed no gain, and is kept as `experiments/firsttouch/incremental_release.patch`, against 9827fb8.

## Not done

A vote within 5 s of a start, after 15 s of downtime at 10,000 tx/s, has not been shown. The fleet's median was 7.7 s, and the population was 16% of a start's CPU time.

- **One handshake per connection.** A starting validator spends 0.28 CPU seconds as a TLS client and 0.24 as a server, since its peers dial it at the same time. Avoiding one side would save about 0.12 s on 2 cores, and would delay some connections.
- **Hashing once for several fetched blocks** remains the largest step; see [catch-up-speed](catch-up-speed.md).
- A validator that is far behind still reads and decodes every live shard and vote.
