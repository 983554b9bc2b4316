# Overlays on branches, or a second store

## Problem

On 402 GB, release 4 wrote 14 KiB per transfer, and refused half of a burst of 10,000 tx/s because commits waited for checkpoints. That state has 138 million leaves, 2.15 million branches above them and 34,000 above those. A checkpoint finds about one change in a branch of either level, and wrote 4 KiB to store a new hash and a few bytes of delta. The aims were 3 KiB per transfer, 12 GiB of memory, 28 to 45 µs of CPU, and the same roots.

## Options

Writes are calculated, per transfer at 400 GB.

| Option | KiB | Verdict |
|---|---|---|
| Slots: hashes and deltas of 2^27 key prefixes in memory, a journal, an image and a sweep that rewrites unpadded leaves | 2.3 | Not built. It needs a second store, a live copy of 400 GB, undo records for views, and today's branches anyway for crowded prefixes. Its memory is a requirement, not a cache |
| A new engine on the same pages, with branches on the Go heap | 3.0 | Not built. The collector would mark 6 million objects, which costs about what it saves in copies |
| A chain of changes per branch, in a log | 2.6 | Not built. A branch that is not cached costs five or six reads, and after a restart none is cached |
| Checkpoints six times as far apart | over 9 | The lowest branches still change once each, and dirty ones need 1 GB |
| One overlay with every change since the branch's page | 3.3 | Built and measured below |
| **Two overlays, the newer merged into the older** | 2.5 | Chosen. A miss costs up to three reads in two rounds |

With changes of e bytes, a page of P bytes, and each overlay merged after a additions, a change costs P/a² + e·a. That is least at a = ∛(2P/e), about 6 for 41 bytes.

Two choices kept the change small. A reference did not grow, because an overlay is found in its page by the branch's hash; so `Stage`, lookups, proofs, chunks and views do not know about overlays. And a cached branch remembers one byte per child and overlay, the length of the delta that was kept, so merging reads nothing. Every old page stays valid, which leaves nothing to migrate.

The page bitmap is 17 MB at 400 GB, and was part of every manifest: 1.7 KiB per transfer that no page counter showed. It now has a log of changes, about 70 bytes per transfer (calculated). Reading a synthetic one of that size with its longest log took 0.53 s.

## What each change gains

`benchmarks/statestore` with 16 million balances and 1/512 of the transfers per checkpoint has the same leaf fill and changes per branch as 400 GB. Each row is one run, over the third million uniform transfers. All gave the same root at equal traffic.

| Design | KiB of pages per transfer | Write requests |
|---|---|---|
| Format 2, at release 4's checkpoint interval | 16.4 | 2.69 |
| One overlay and transfer operations, at twice the interval | 3.4 | 0.73 |
| Two overlays, byte deltas only | 3.6 | 0.70 |
| Two overlays and transfer operations | 2.65 | 0.56 |
| The same, over the fifth million | 2.70 | 0.58 |
| Then each transfer creates an account | 3.2 | 0.65 |

- The first measurement gave 3.3 KiB, and we suspected the policy that flushes deltas. The benchmark was at fault: it credited its senders, so their changes were no transfers.
- Branches take 1.4 KiB, of which 0.5 is the second level. Leaves take the rest, at about seven changes per write. **The goal of 2.3 KiB is missed.** It needs a third overlay or longer checkpoints, at the cost of a read per miss or of heap and replay time.

## CPU

125 million balances, 10,000 uniform transfers a block, two cores of a busy machine, one run each, in the steady state. The first and third runs had the same root.

| Store | µs per transfer | KiB written | Write requests |
|---|---|---|---|
| Release 4 | 66 | 4.8 | 0.87 |
| Release 5 in format 2: batched hashing, keys located once | 50 | 4.2 | 0.80 |
| Format 3 | 45 | 1.8 | 0.30 |

Of the last, `Stage` takes 13.5 µs, submitting reads 8.8, checkpoints 7.5 and verifying reads 4.1. On that machine, the timing loops of the slot design took 14 µs for reads, verification and hashing, without a sweep, a cache or views. So slots might still halve the CPU time, mostly by not copying a branch twice per change. **The goal of 28 µs is missed** in exchange for one store.

On 10 million cached balances, format 3 cost the same as format 2: 10.7 against 10.6 µs with blocks of 3,000, and 7.6 against 7.8 with 20,000, run at the same time on the same cores. Keeping four levels of a branch's inner hashes instead of five was expected to cost 5% there. It cost nothing (10.8 and 7.6), and saves 1 GiB at 400 GB.

## Reads that the benchmark hid

The first fleet run at 20,000 cold tx/s collapsed. Its nodes read 3.4 to 3.9 pages per transfer, and the store alone 1.9. A node prefetches and executes the same transactions at the same time, and with direct I/O no page cache merges their reads. A batch also cached its pages only when it was released. Loads now claim the pages that they read, and cache them at once.

| Two validators on one disk, 60 million balances, 14,000 tx/s, one run each | Reads per transfer | Latency p50; p99 |
|---|---|---|
| Before | 3.4 | 10.7 s; 11% refused |
| Shared reads | 1.8 | 0.88 s; 1.78 s |

**Four machines of two cores then still did not hold 20,000 tx/s** on 12.3 GB: they committed about 13,000. One lost half of its CPU time to its host, so every quorum needed the other three. They spent 85 to 120 µs per committed transfer, about two thirds in the store: 17% in `Stage`, 13% submitting reads, 8% each in verification and checkpoints, and the rest in lookups and the cache. Their backlog also evicted prefetched leaves, for 2.5 to 2.8 reads per transfer. The next step is to change cached branches in place, as leaves are; copying and collecting them takes an estimated 13%.

A late checkpoint also keeps six batches of writes in flight instead of one, and a large state warms up on several cores. The first was checked only against a simulated volume, and the second was not measured.

## Limits

- Branches split at 72 leaves, and uniform keys make them all split at about the same size, near 440 GB. About 45% of them then miss the cache. With its branch cache scaled down too, the model read 4.2 pages per transfer at about 490 GB instead of 2, and wrote 1.8 KiB. Frames of variable size would still miss a fifth (calculated).
- A new entry, such as a payment ID's, needs over 40 bytes of delta. In a full branch it rewrites its leaf.
- A damaged overlay page makes up to 80 branches unreadable, so a repair fetches more.

## Evidence for trust

The tests compare with the naive trie and verify every use count after each checkpoint. They cut the power at every operation before, during and after the change of format, flip bits in overlay pages and each bit of a usage file, fill the disk, and kill real validators after an upgrade from release 4.

Of twelve deliberate defects, five survived at first and now fail a test: ignoring a delta that changed under an equal hash, keeping a delta across a new page, publishing a branch before its overlay page is written, freeing a discarded branch that became readable again, and writing transfer operations in format 2.
