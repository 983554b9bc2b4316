# Baseline

The first complete version is commit `4b4fc9b067b542eb2a2d2067a698f7b99020c1bb`. It stores the trie in Pebble and already streams segments; nothing in it is tuned. Later versions are compared with it by `make bench` and on the reference fleet ([docs/performance.md](../docs/performance.md)).

## Reference fleet

One run of the main job: 150 validators of 2 cores in five regions, 10 million Zipf accounts, 8 minutes at 3,000 tx/s with two bursts of 10,000, and a rolling upgrade.

| Figure | Result |
|---|---|
| p99 in the first 90 s, at 3,000 tx/s with operators upgrading | 1,798 ms |
| p99 overall and in each burst | infinite |
| Succeeded, refused, unanswered | 493,695; 1,089,720; 697,237 |
| Failed rounds | 270, in 270 blocks |
| Longest gap between non-empty blocks | 140 s |
| Activations | none: the readiness signals were stuck in the backlog |
| CPU per machine at 3,000 tx/s | 0.96 core |
| Checker | one liveness violation; no safety violation |

So the baseline did not pass. The first burst exceeded its capacity and it never recovered; [overload-control.md](overload-control.md) has the causes. The first commit whose rolling upgrade ran on this fleet and passed the checker is `5b1d24a`.

Its highest rate at a p99 of 2 s was not searched for. It is at least 3,000 tx/s (for 90 s), and below 7,000, the most that it committed per second under a backlog. Four validators offered 10,000 tx/s committed 4,934.

## One machine

`make bench`, seven runs on 32 cores: p99 from 1,117 to 1,150 ms, no failed round, about 0.27 core and 640 MiB per validator. Its 100,000 accounts fit in memory, so it shows none of the above.

## Where its time went

Medians over validators at 3,000 tx/s: 491 ms from cutoff to commit, of which the proposal took 170, execution and hashing 79, prevotes 93, precommits 77 and the block log's fsync 75, behind Pebble's compactions. At 10,000 tx/s on four validators, leaf reads were 34% of CPU and table writes 17%.
