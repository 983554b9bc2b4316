# Patches instead of branch copies, and what limits cold state

## Problem

Four validators of two cores were to hold 20,000 uniform tx/s on 12.3 GB, each in 2.45 GB of memory, with a goal of 30,000. On an aged state, commit `7795dbb` committed about 12,000. Blocks grew until rounds timed out, prefetched leaves were evicted, and a transfer's cost rose from 80 to as much as 190 µs. Copies of nodes, mostly branches, were 45% of all allocation and 56% of the live heap.

The machines are AMD EPYC guests on shared hosts. The same load cost one of them between 57 and 89 µs per transfer within an hour, so only variants within one run can be compared.

## Options

Each of four validators ran each variant for 40 s at 14,000 tx/s, in a different order. CPU time is the sum of their profiles.

| Variant | CPU | Live heap | Collector's share |
|---|---|---|---|
| Copy each changed branch | 100% | 530 MB | 5.9% |
| **A patch of the stored branch** | 98.5% | 360 MB | 4.1% |
| Patches, with savepoints about three times as far apart | 100.4% | 540 MB | 10.2% |
| Patches, without the prefetch of segments | 90.6% | 320 MB | 4.0% |

- We expected patches to save 15 to 20%. **They save almost no CPU time**: a copy streams through memory, while a patch adds dependent cache misses to every lookup. The first version followed a chain of patches, which alone took 3.5%; a patch now lists its ancestors. The store alone costs the same with either, on cold state (49 to 56 µs) and on cached state (8.8 to 10.0 µs).
- They stay for their memory. With copies, the estimate for a block of 20,000 transfers fills the whole [execution budget](memory-budget.md), so nothing can execute ahead.
- Longer savepoints cut their own share from 11.8% to 7.5%, and the collector took it back.
- Dropping the prefetch saves one of two walks. It did not hold 20,000 tx/s either (15,900, with 7 failed rounds), and it moves every read into the execution, which a slow disk would add to the latency. It was not shipped. Skipping it only while a block executes gained nothing measurable.
- The I/O scheduler `none` made a read cheaper for the process, but the machine used 15% more CPU time per read than with `mq-deadline`.
- A direct-mapped table of reads in flight would save at most 1%. Its collisions repeated 6% of the reads in a test, so the map stays.
- Writing a branch directly from its base and its changed children cut the savepoints' share from 11.8% to 9.6%, across two runs.
- Leaves now survive three sweeps of the cache until their block commits, and none afterwards. That was not measured alone. The failed rounds under overload mostly ended with the new capacity estimate.

A patch needs its base, which the next savepoint frees. A reader may have selected that base just before, so a view that was committed during a savepoint also retains the one before it. A test fails without that rule.

## Roofline

The profiles of four validators at 15,000 tx/s (`f08f303`) give 70 µs per transfer. The machines spend 14 more on interrupts and the network's tunnel.

| Work | µs |
|---|---|
| Submitting 1.9 reads and 0.3 writes | 13.7 |
| Verifying and changing leaves | 9.7 |
| Changing and hashing branches | 11.1 |
| Walking the trie, two or three times | 10.3 |
| Savepoints | 6.7 |
| Collector | 3.1 |
| Signatures | 4.7 |
| Rules, API, network and block log | 10.7 |

No line of Go outside hashing and system calls exceeds 2%; most of the store's time waits for memory. At 84 µs, two cores are full at 24,000 tx/s, and the slowest machine at 21,000. Latency rises from about 85% of that.

`experiments/randomreads` measured 105,000 to 134,000 reads/s at 5 to 7 µs each on three machines, which allows 50,000 tx/s. The fourth served 37,000, too few for 20,000 tx/s, and was replaced after the first three runs.

| Offered, at `f08f303` | Result |
|---|---|
| 15,000 tx/s for 300 s | p99 1.20 s |
| 17,000 tx/s for 180 s, at `60a941d` | p99 1.77 s. An earlier run that switched between the prefetch variants had 2.04 s. |
| 20,000 tx/s for 180 s | **Not held.** The p99 is under 1.6 s for 7 s, and then three machines saturate. 16,600 tx/s commit, 16% are refused, and 2 rounds fail. |

**The required 20,000 and the goal of 30,000 are both missed.** The goal needs about 57 µs for the whole machine. The [slot store](slot-store.md) could reach that, and this design cannot.

## The upgrade on cold state

An earlier run of 240 s had a p99 of 2.5 s. With the full shape of 8 minutes, an aged state and four validators in one region, the p99 is 1.27 s. We did not find which change or machine made the difference.

| In a burst of 10,000 tx/s | Release 4 | Release 5, before version 5 |
|---|---|---|
| µs per transfer | 89 to 124 | 72 to 95 |
| p99 of the burst | 1.31 s, with three or four such validators | 1.27 s, with two or three |

A restart in a burst raised the p99 of single seconds to 1.4 or 1.6 s, and the restarted node used a fifth more CPU time for 20 s while its caches filled. That leaves little for release 5 to avoid. The risk is release 4's own: on the machine with the slow disk, its heap filled the cgroup 20 s into the first burst, and the process never recovered. That run was stopped. The fleet of 150 also missed: it refused 5% of the first burst, when most validators ran release 4, and nothing afterwards.

## Release 6 on 12 GB

The aim is still 20,000 tx/s at a p99 of 2 s, on four validators. **It is not shown.** [Sizing](../docs/sizing.md#two-validators-on-12-gb) has the results of two validators, which are both needed for a quorum, and serve twice the clients each, but have fewer peers.

**Four do not fit one machine.** Two read 76,000 pages a second at 20,000 tx/s, and `experiments/randomreads` got 143,000 from a disk of that machine type. An import of four states did not end in 330 s. We suspect the [first touch](memory-first-touch.md) of 68 GB of page cache: with the importer limited to 5 GB, two states took 120 s.

Each series imported the state once, so the releases could not alternate: release 5.1 ran first, then the upgrade, then release 6. The first series (`c377d788`, with the same code) had `--steps 5000:10s,12000:10s,17000:15s,20000:30s,24000:15s`. Its order may have favored release 6, through touched memory and less scattered free pages. The second therefore touched the memory beforehand, and aged the state again before release 6 ran `5000:10s,12000:10s,20000:180s`.

| Release 6, second series | Reads/s | Write requests/s | MB/s written |
|---|---|---|---|
| The first three samples of 10 s | 46,000; 30,000; 59,000 | 10,500; 16,400; 12,200 | 55; 78; 158 |
| From the fifth until the last full one | 75,000 to 77,000 | 1,300 to 4,300 | 64 to 78 |

These are the sums for both validators. Only seconds 14 to 23 of the trace had a p99 above 2 s. The step of 12,000 tx/s committed 9,000 at a p99 of 3.5 s, and the next step inherited its backlog. In that step, three threads of a validator waited for a core, against 1.2 later, and the kernel took 0.43 core, against 0.26.

**What stands in the way** is that period of many small writes, not the steady state, which uses 61 µs per transfer. We suspect the first savepoints into the free pages that aging scatters, but took no profile. Aging is meant to model long traffic, so the later, larger writes may be the less typical ones. Release 5.1 used 95 µs per committed transfer while it was overloaded, and failed 2 and 5 rounds; release 6 failed none.
