# Replay stays on the consensus path, and is bound by the state store

## Problem

A validator must replay blocks of 3,000 transactions at ten times live speed on two cores, and the goal is thirty. A downloaded block becomes a candidate like any other, so certificate check, execution, hashing and fsync ran one after another. We guessed that this serial chain was the limit.

## Measurements

All are from `bin/bench-rejoin` on two cores of a shared machine, and wall times vary by a factor of three with its load. Rates count only the generated, full blocks.

The guess was mostly wrong. With 1 million accounts and a load average near 7, the unchanged node did 29 blocks/s and already used about 1.7 of its 2 cores: hashing is parallel, and decoding, prefetch, checkpoints and garbage collection fill the gaps.

With 10 million accounts, a 10 s profile:

| Work | Share of CPU time |
|---|---|
| Copying and hashing changed leaves and branches | 47% |
| State lookups, prefetch included | 20% |
| Checkpoints | 7% |
| Garbage collection | 6% |
| Certificates of 150 validators | 2% |
| Receiving and decoding | 2% |

## Options

1. **Execute the next block during the fsync** (removed; commit 51ecf38 still has it). The certificate check and the rules of block h+1 ran on the uncommitted writes of h. Seconds for the generated blocks, in alternating runs:

   | Accounts | Before | After |
   |---|---|---|
   | 1 million, 594 blocks | 19.5, 18.5 | 22.0, 15.4 |
   | 10 million, 394 blocks | 44.2, 38.5, 33.2 | 42.2, 47.3, 37.3 |

   **These runs show no gain.** Other jobs took any idle core, so they could not show one. We kept it because the append took 10 ms of wall time per block, which is otherwise serial and grows on a network disk.

   A dedicated two-core machine showed none either (`-accounts 1000000 -blocks 600 -rate 10`, with the serving peers on the same cores). In alternating runs the replay took 21.1, 20.3, 21.6 and 22.6 s with the early execution, and 21.6, 18.1, 21.5 and 21.5 s without. Only the early certificate check remains. A disk with a slow fsync was not tried.
2. **Hash once for a batch of blocks** (not built). With Zipf traffic we estimate 40% fewer leaves per block for batches of 32. But the state roots inside a batch would never be checked, and a divergence could not be reported at its height.
3. **Check only the last certificate of a run of linked headers** (not built). It saves 2% at most, and the restart fence needs each certificate.

What remains is the state store's cost per changed leaf, which live blocks pay too.

## With the present state store, through the checker

The benchmark now uses the test network's runner, so each run is judged by the history checker. At b011387, one run replayed 20,703 blocks at 30.1 blocks/s, up from 12.1, and passed: 62 million transactions against the model, and the returning validator's whole state. The state store and the rules both changed in between, and we did not measure their shares apart. The rate ranged at least from 14 to 43 blocks/s within the run, so the goal of 30 has no margin. A run of 1,000 blocks on a machine with a load average of 11 gave 19.0.

| Work, in a 15 s profile | Share of CPU time |
|---|---|
| Patching and hashing branches | 23% |
| Patching and hashing leaves | 15% |
| Other work of the trie walks: finding and loading nodes | 24% |
| Checkpoints | 6% |
| Certificates of 150 validators | 4% |
| Rules, without their lookups | 4% |
| Receiving and decoding | 4% |

Over the first 11,615 blocks, hashing took 17 ms of wall time a block, execution 10 and the fsync 7, one after another. The process used 54 ms of CPU a block, or 1.6 cores, so overlapping the stages could give 37 blocks/s at most.

Three fifths of the time is in the trie. The next step is option 2, which cut the user CPU time of [crash recovery](crash-recovery-time.md) by a third. There the node had already checked each root; here it has not.

## Two gaps found while writing the benchmark

A returning validator judged the network's height by the power of its peers in its own, outdated set. With 3 of 150 former members reachable it would have reported `starting` throughout, with no progress and no switch to a snapshot. Until its handshake completes, it now counts peers instead.

A certificate holds only the first quorum of votes, so the returning validator's signature took up to 10 heights to appear in one. The benchmark and the tests stop another validator to prove that its votes count.

## A restart at 10,000 tx/s is bound by cold memory

On 150 two-core virtual machines with a state of 0.73 GB, 49 validators were killed for 13 s. They voted 9 to 27 s after their start, and a second fault in that time stopped blocks for 7 s. These are medians over about 20 s after the start, from metrics and `/proc/stat`. No CPU profile covers a start.

| | Restarted | Others |
|---|---|---|
| Blocks committed | 30 | 18 |
| Rules and hashing per block | 178 + 174 ms | 58 + 99 ms |
| Cores: user, kernel, stolen by the host, idle | 0.74, 0.87, 0.17, 0.12 | 0.54, 0.44, 0.07, 0.82 |
| Growth of resident memory | 1.88 GB | 3 MB |
| State pages read, of 178,000 | 218,000 | 1 |

A restarted validator has no idle CPU, and spends more than half of its 22 CPU seconds in the kernel. These estimates multiply the counts by costs that were measured elsewhere:

| Cause | Estimate | Basis |
|---|---|---|
| First touch of the heap and the leaf cache | 8 to 9 s | 460,000 pages at [16.5 to 19.6 µs](memory-first-touch.md). On the development machine it took 12 µs, and 0.2 µs for memory that had just been freed. |
| Reading and verifying cold pages | 2 s or more | 8 to 15 µs a page on the development machine, or 5 µs in key order. |
| Blocks received twice | 0.5 s | 94 MB on the sync lane (51 to 151), where the 18 blocks that were not seen live need about 50 MB. The lane also carries pulled segments. |

Our first guesses were wrong. Live shards are received (116 MB) but hardly relayed (1.5 MB sent), and those of later heights are deferred before verification. Building the conservation check's balance sheet is 3.7% of the profiles of nine validators that caught up around a pause, so the check stays.

Two changes followed. Neither has been measured on the fleet, and neither removes the largest cause.

- **No request times out while the next four blocks are buffered.** A node that is short of CPU reads responses late, and then asked a second peer for blocks that it could not execute yet. A stalled peer is replaced once fewer than four blocks remain.
- **A scrub of more than 32 MiB is spread over about a day.** Periodic tasks, mostly the two scrubs, took 0.78 of 13.1 CPU seconds at 3,000 tx/s, and the scrubs began 15 s after a start. A pass over 0.5 GB of state took under ten minutes, so the cost should fall more than a hundredfold. Damage that nothing else reads is found that much later. A pause of a day between passes would either never scrub a node that restarts daily, or scrub at full speed during each catch-up.

Not done:

- **A small heap until the node votes.** We estimate that it saves 2 s of first touch and costs as much in garbage collection, and it moves the first touch to the first live blocks. Only a fleet run can decide.
- **Loading the signer filter before the rest of the warm-up,** which barely advances during catch-up. It reads a leaf twice, and would save about 5 ms a block by the figures in [signer-lookup](signer-lookup.md).
- **Keeping the leaf cache in shared memory across a restart** would remove half of the first touch and the cold reads. It is the most promising step, but the cache would no longer hold only nodes that this process verified.

## Cold state

The returning validator has 2 cores, 12.3 GB of entries in 17 GB of pages, and 2.45 GB of memory. Blocks hold 3,000 uniform payments, and come from a server on another machine. These are single runs over 1,200 blocks, in this order:

| Variant | Blocks/s | Idle CPU |
|---|---|---|
| [Ranges](restart-time.md#ranges) of 60,000 transactions | 12.4 | 23% |
| Single blocks, each prefetched during its parent | 11.4 | 9% |
| Ranges of 30,000, each prefetched during the previous commit | 10.7 | 14% |
| The same with 60,000 | 10.8 | 12% |
| The first variant again, on a later commit | 9.2 | 22% |

The first and the last profile have the same shape, so the machine lost a quarter of its speed within 15 minutes. **The rates therefore cannot rank the variants.** The profiles can: a range of 60,000 halves the time for patching, from 12.2 to 6.3 s of 30, and a prefetch walks every path twice. We removed the prefetch, and gave the range's reads twice the workers, which left 11% idle.

At bca4513, one run replayed the 20,000 generated blocks at 10.6 blocks/s, and all 22,615 at 10.7. The first 4,500 ran at 9.3. It kept 3,142 blocks, and used 1.4 cores and 2.1 GiB. An earlier attempt with ranges of 30,000 was stopped after 2,000 blocks at 9 blocks/s. The store's branch patches came later, and are not included.

| Work, in two profiles of 15 s | Share of CPU time |
|---|---|
| Submitting reads | 22% |
| Finding and verifying leaves | 17% |
| Patching and hashing | 15% |
| Writing savepoints | 14% |
| Rules | 5% |
| Garbage collection | 4% |
| Receiving blocks and appending them | 3% |

### Why not 60 blocks/s

The goal assumed that peers send verified state changes instead of transactions. That would save the rules' 5%. Each changed balance still needs its leaf read and hashed, and 60 blocks/s are 360,000 random reads a second. Submitting one costs about 4 µs here, and the whole path 20 µs, so it would take seven cores.

Only a batch so long that it reads the state in order avoids that, and a snapshot is that batch. It loads this state in two minutes, which for 20,000 blocks is 170 a second. It skips the blocks, so a node chooses it only beyond `sync.min_snapshot_gap`. State changes were therefore not built.
