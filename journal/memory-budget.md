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

Blocks that other nodes propose are not refused. A node with much less memory than the others can still exceed its limit.

## Result

The same run no longer halted. It committed about 13,000 of the 20,000 tx/s, and background collection took 3 to 6% of the CPU time in its 20th to 30th second.
