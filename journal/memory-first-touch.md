# Touch the heap before the burst does

## Problem

The first fleet run with the page store held 3,000 tx/s at a p99 of 1.7 to 2.0 s, and fell to 11 s in a burst of 10,000. Hashing a block took 302 ms at the median validator. The store's own benchmark predicted about 50 ms.

Our first guess was cache misses in the trie. The profile said otherwise: 12% of all CPU was `memclrNoHeapPointers` under the allocation of new leaves, and 9% was `pwrite`. Neither does much work. Both are the first code to write to a fresh page.

A ten-line C program on one of the machines confirmed it:

| Operation | 4 KiB pages | Huge pages |
|---|---|---|
| First write, per 4 KiB | 19.6 µs | 16.5 µs |
| Dependent random read in 512 MiB | 482 ns | 281 ns |

The machines are virtual, the host supplies memory on first use, and the guest returns free pages to the host after 2 s. Hashing a whole leaf takes 3 µs, so touching its page cost six times the useful work. A burst is exactly when the heap grows, and Go's scavenger returns the memory between bursts, so every burst paid again.

## Options

| Option | Verdict |
|---|---|
| A free list of leaf buffers | Helps only leaves, and needs reference counts across views. Not built. |
| A high `GOGC` | The heap still grows during the first burst, and the scavenger follows the heap goal down. Not built. |
| A fixed `GOMEMLIMIT` | Keeps memory, but collects continuously once a large state outgrows it. Not built. |
| A limit that follows the live heap, with a floor, and the floor populated at start (chosen) | See below. |

The floor is three times the state file, at most 1.5 GiB, so that many small test nodes still fit on one machine. It is populated in huge pages by a thread of the lowest priority, because a restarting validator must vote at the same time. The block log drops its page cache behind the last 32 MiB for the same reason.

## Result

At 10,000 tx/s on 150 validators, one run each, medians over validators:

| | Before | After |
|---|---|---|
| `memclr` share of CPU | 11.9% | 1.1% |
| Hashing per block | 302 ms | 77 ms |
| Rules per block | 88 ms | 36 ms |
| Process CPU | 0.85 core | 0.68 core |

The blocks of the first run were also larger, about 14,000 transactions against 10,000, because it had a backlog. The same commit raised `GOMAXPROCS` by two and added the outline (see [block-pipeline.md](block-pipeline.md)); neither changes the `memclr` row, but we did not measure their share of the other rows apart.

## Cost

A validator with 10 million accounts holds 1.5 GiB from its first seconds instead of growing to 1.3 GiB, and spends about 7 s of otherwise idle CPU at each start.

## After the caches left the heap

[leaf-deltas.md](leaf-deltas.md) moved the state caches to mapped memory, which the store populates itself, so the floor fell to 896 MiB. The live heap now rises and falls with each checkpoint. The limit followed it down, and `madvise` took 1% of the CPU to return memory that was needed again seconds later. The limit therefore falls by at most 1 MB/s. That change was not measured alone.

## A restart must not touch it all

Population suits a node that starts idle. One that restarts at 10,000 tx/s has no idle CPU, so the thread of the lowest priority never got ahead, and the node itself touched 1.7 GB before its first vote: the heap up to its floor without one collection, and a frame for every leaf.

| Option | Verdict |
|---|---|
| Keep the leaf cache in shared memory across restarts | Not built. By the profile below it saves about a quarter of the CPU time, and none of the heap's. Containers allow 64 MB of it by default, the systemd unit removes it, it gets no huge pages by default, and the cache would hold nodes that this process has not verified. |
| Start the warm-up after the first vote | Not built. It wastes time on hardware where a touch is cheap, and moves the whole cost into the first live blocks. |
| Grow only into populated memory, and pace the population by load (chosen) | Reading and verifying a leaf from the page cache costs about 5 µs, and a new frame 17 µs. Until memory is populated, the cache evicts at 32,768 leaves and the heap grows by half between collections. |

Each step of 2 MiB is followed by a pause of up to eight times its duration. Cheap memory is thus populated within seconds even under load, and expensive memory takes about 30 s. Nothing has to detect which machine it is. [slow-validator](slow-validator.md) later replaced this pause.

The development machine touches a page in 0.6 µs, so `experiments/firsttouch` charges 17 µs for each new resident page. A validator on 2 cores with 10 million accounts replayed 9 blocks of 10,000 transfers and fetched 17, always from the same disk. Other work shared the machine.

| Variant | Seconds | CPU seconds | Resident MB |
|---|---|---|---|
| Before, which also lacks later gains in execution | 6.5 | 12.2 | 1,514 |
| The small heap alone | 5.9 | 10.0 | 1,084 |
| The small cache, and a heap that may triple | 5.5 | 9.3 | 922 |
| Both (kept) | 5.4, 5.5 | 9.3, 9.3 | 727, 745 |
| Both, with 16,384 leaves | 6.1, 5.4 | 10.0, 9.4 | 832, 666 |
| Both, with 65,536 leaves | 5.2, 5.5 | 9.1, 9.4 | 924, 875 |
| Both, with pauses of 30 times a step | 5.6 | 9.2 | 679 |

The optimum is flat: below about 900 MB, misses and collections cost what the touches save. We had expected twice the gain.

A fixed limit does not suit every load. A block of 60,000 transfers needs more than 32,768 leaves at once, and a node that stays busy populates for a minute. On the fleet, one that started at that rate read eleven times its state and lagged for 46 s. Growing by a frame for every eight evictions, and while two thirds were pinned, cost the restart above 0.5 to 0.8 s. The cache now grows when every frame is pinned, and drops the limit once it has evicted three times its full size, which costs about as much as touching it.

A checkpoint every 12 blocks instead of about 18 would shorten the replay. Two pairs of benchmark runs could not tell its cost from noise, and it writes more, so the interval stayed.

Five more of these starts took 7.0 to 7.9 s and 1.5 to 1.9 GB, whatever the variant, and so did the slowest validators on the fleet. The reservation was one object of 878 MB, and the runtime clears all of an object if any of its pages was used before. It is now many objects of 8 MiB.

On 150 validators at 10,000 tx/s, with 49 killed for 13 s, the median time from launch to first precommit fell from 10.7 s on release 4 to 7.7 s, and resident memory by then from 1.8 to 1.0 GB. That was one run each, before the fix above, and it includes faster execution.

Replaying blocks while the transaction index is rebuilt shortened the opening from 1.44 to 1.22 s in one pair of runs. With the emulated cost both cores are busy, and three pairs showed no clear gain. The rebuild also evicts the 135 MB of results that it reads, which the emulation cannot measure.

What remains, in CPU time: first touch 38%, loading and verifying leaves 17%, patching and hashing the trie 12%. Hashing once for several fetched blocks would remove most of the third, and the branch copies that are half of the live heap. It needs a replica that commits heights without a state for each.

That profile has one peer. On the fleet, in the first two seconds after 22 restarted validators had opened their data, TLS handshakes took 14% of the CPU time and the population 16%. Rounds failed for 17 s in that run, so its times to the first vote, 10.0 s at the median, do not measure the restart alone.
