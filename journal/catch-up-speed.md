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
