# Two hours under random faults

## Problem

No run had been long enough to show a slow leak, or pruning that falls behind on a small volume.

## Method

    experiments/endurance/run.sh bin/nerova run 7200 1200M

Five validators and an archive shared 4 cores, with default settings. Four validators had volumes of 1.2 GB; the fifth kept every block for the checker. The load was 1,500 tx/s with twelve bursts of 5,000, on a million accounts. A tenth of the payments had an idempotency key, so the state grew. The schedule had 42 partitions, 36 pauses, 28 kills, 13 restarts and 7 wiped disks. Some of them removed the quorum for up to 20 s.

All validators belong to one operator, so that one archive permits pruning.

## Result

Commit 5f2919c ran once, with seed 1799436174. The checker found no violation in 7,027 blocks and 11.2 million transactions, and none was refused or unanswered. Each small volume was pruned 90 to 168 times. The table has the median and the maximum of samples that were taken every 30 s from those four validators.

| Half hour | Resident memory, MiB | Descriptors | Disk, MiB | Median of each second's p99, ms |
|---|---|---|---|---|
| 1 | 490; 652 | 34; 49 | 475; 631 | 1,056 |
| 2 | 573; 728 | 34; 51 | 623; 647 | 1,056 |
| 3 | 635; 926 | 34; 54 | 637; 659 | 1,056 |
| 4 | 682; 1,087 | 34; 54 | 641; 789 | 1,056 |

With the losses of the quorum, the whole run's p99 was 10.0 s.

## Open findings

- **Memory did not stay level.** Each process was replaced about every ten minutes, so the growth must come from something that it loads. The state and its cache are the suspects, but no heap profile was taken. Those restarts would also hide a leak, so one validator should be exempt from them.
- One of the 20 starts after a restart or a wipe needed 109 s until its first vote; the median was 1.5 s. It was probably a wiped validator, which was not confirmed.
- The run precedes the capacity filter, range execution and branch patches.
