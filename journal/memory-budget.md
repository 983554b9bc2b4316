# The heap must fit the memory limit

## Problem

Four validators with 12.3 GB of cold state and a cgroup limit of 2.45 GB were offered 20,000 tx/s. After 40 s three of them had filled the cgroup with anonymous memory. The kernel evicted their text instead of killing them, and the chain halted for five minutes.

We expected a queue that grows under lag. The heap profiles showed none. They held 0.5 to 1.0 GB: 190 to 360 MB of copied branches, 40 to 130 MB of trie walks, the pool and the blocks. On one node, execution ahead of the cutoff had allocated a quarter of the heap. The policy added 512 MiB to the highest live size, lowered that by only 1 MB/s, and never looked at the cgroup. Its limit reached 1.35 to 2.08 GB, beside 0.8 GB of caches.

## Options

| Option | Verdict |
|---|---|
| A byte limit for each consumer | There are over ten, none dominant, and their sum would have to fit the smallest machine. |
| A fixed `GOMEMLIMIT` | An operator must know the caches' size, and nothing stops the live heap from reaching it. |
| Shrink the caches under pressure | Each block then reads more and takes longer, which is what made the heap grow. |
| Cap the limit, and shed load near it (chosen) | The cap is the cgroup's limit less the mapped caches and 224 MiB. With less than 20% of room above the live heap, the node refuses new payments and executes nothing ahead. |

The budget is at least 512 MiB, so a limit that is too low for the caches does not refuse every payment. A node that refuses allocates little, so it collects once a second to notice that the heap has shrunk.

## Result

The same run no longer halted in its first minutes. It committed about 13,000 of the 20,000 tx/s, and background collection took 3 to 6% of the CPU time in its 20th to 30th second.

## Executions had no bound

After 677 s of that run the kernel killed two validators, 3 s apart, at 2.39 GB of anonymous memory. Blocks had up to 44,000 transfers. Each of the last three heights failed two rounds and committed an empty block. No heap profile of that moment exists, so the cause is inferred from the logs and a reproduction.

A failed round does not end its execution. The next round starts another beside it, and each finished one keeps its copied branches until the height commits. Refusing payments does not help, because the pools are already full. So the first option above was rejected too early: one consumer does dominate when rounds fail.

Two guesses were wrong. Huge pages did not inflate the heap: on the survivors, resident memory matched the runtime's own count plus the caches. Recent blocks keep no old views, because the rules drop their reader.

| Option | Verdict |
|---|---|
| Refuse a block that does not fit | A quorum may commit it, and the node must then execute it anyway. |
| Keep one candidate and run one execution | Nodes with spare memory would wait and execute twice for nothing. |
| Give executions a quarter of the heap's budget (chosen) | It changes nothing until the estimates exceed that quarter. |

An execution estimates its bytes from its key count and the size of the state, and waits until the running ones leave that much. If its height commits meanwhile, it ends. If earlier candidates leave too little, their updates are discarded, and one that wins after all is executed again at its commit. Execution ahead never waits or discards; it is skipped. An empty block reserves nothing.

We executed six blocks of 35,000 transfers to new accounts on one parent, with 130 million balances (8.2 GiB), on two cores of a busy machine, with `GOGC=10`. The limit was given to the budget, and no cgroup enforced it. Each cell is one run, and includes 72 MB of input.

| Peak live heap; peak resident memory | All six at once | One after another |
|---|---|---|
| Before | 2,184 MB; 2.62 GB | 972 MB; 1.75 GB |
| Limit of 2.45 GB | 364 MB; 1.16 GB | 364 MB; 1.15 GB |
| Limit of 8 GiB | 1,576 MB; 2.19 GB | 991 MB; 1.76 GB |

So waiting alone saves about 1,200 MB, and discarding another 600 MB. The runs took 8 to 12 s, in no consistent order.

The nodes that await a checkpoint are the other large consumer. While the budget is exceeded, a checkpoint now starts at half of the usual backlog, and commits wait there for a running one. That gain was not measured.

## What remains

- The four-machine run has not been repeated with these bounds.
- One block that exceeds the quarter runs alone, but it runs; see [below](#one-oversized-block).
- Candidates' bodies and results, prefetches and catch-up buffers are outside the quarter. The caches, the send queues and the catch-up window were [bounded later](send-queues-outside-memory-budget.md).

The run of four machines was later repeated with the bound. No node ran out of memory in 750 s of overload ([release-5-fleet](release-5-fleet.md#cold-state)).

## One oversized block

A block may hold 131,072 transactions, and settlements name several keys each. At 400 GB each key dirties its own branch, and a new account also its leaf, so one valid block could need several GB.

| Option | Verdict |
|---|---|
| Lower the block limits by the state's size | A protocol change that depends on the smallest machine. |
| Commit the block in parts, with a checkpoint after each | A checkpoint would match no height, which recovery and snapshots rely on. |
| Write the nodes to free pages before the commit | Candidates would share the allocator with the running checkpoint, and must give their pages back. |
| Map the nodes from a file | A full disk is a `SIGBUS`, and the collector cannot tell when a slice of the mapping is dead. |
| **Move the excess to an unlinked file** | Chosen. An update keeps a fifth of the heap's budget, or nothing while the budget is exceeded. The kernel reclaims the file's page cache, a checksum covers each node, and a crash leaves nothing behind. If the write fails, the nodes stay on the heap. |

One block of 300,000 transfers to new accounts ran on 125 million balances, in a cgroup of 1.7 GB with `GOGC=10`. The kernel killed `7795dbb` in both runs. With the file, the peak was 1.2 GiB in all four runs, with or without [patches](branch-patches.md). That is `benchmarks/statestore`; no validator was given such a block.

The keys, values and results of a block still grow with it, by a few hundred bytes per key.
