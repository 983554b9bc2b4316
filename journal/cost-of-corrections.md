# What the corrections cost on the main job

`make bench` ran three times on each of two commits, in turn, on a 32-core AMD EPYC virtual machine, whose host was busy during the third pair. It upgrades seven validators from release 3 to 5 at 3,000 tx/s, with two bursts of 10,000. The checkouts had no history, so each built its earlier releases from its own tree.

| Commit | p99 in ms | Cores per validator | Peak memory in MiB |
|---|---|---|---|
| `7948301` | 1,038; 1,031; 1,038 | 0.20; 0.18; 0.19 | 398; 408; 405 |
| `abfa01f` | 1,031; 1,030; 1,039 | 0.18; 0.18; 0.19 | 387; 412; 395 |

No run had a failed round, a refusal or a violation. The ranges of latency, CPU time and memory overlap. The fixes were measured only together, and the load uses no payment IDs, whose second transaction is described in [payments-across-releases.md](payments-across-releases.md).
