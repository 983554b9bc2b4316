# What the corrections cost on the main job

`make bench` ran three times on each of two commits, in turn, on an otherwise idle 32-core AMD EPYC machine. It upgrades seven validators from release 3 to 5 at 3,000 tx/s, with two bursts of 10,000. The checkouts had no history, so each built its earlier releases from its own tree.

| Commit | p99 in ms | Cores per validator | Peak memory in MiB |
|---|---|---|---|
| `7948301` | 1,038; 1,030; 1,032 | 0.20; 0.18; 0.19 | 380; 406; 395 |
| `b4a909e` | 1,032; 1,033; 1,034 | 0.19; 0.19; 0.20 | 394; 426; 382 |

No run had a failed round, a refusal or a violation. The ranges of latency, CPU time and memory overlap. The fixes were measured only together, and the load uses no payment IDs, whose second transaction is described in [payments-across-releases.md](payments-across-releases.md).
