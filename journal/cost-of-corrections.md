# What the corrections cost on the main job

`make bench` ran three times on each of two commits, in turn, on an otherwise idle 32-core AMD EPYC machine. It upgrades seven validators from release 3 to 5 at 3,000 tx/s, with two bursts of 10,000. The checkouts had no history, so each built its earlier releases from its own tree.

| Commit | p99 in ms | Cores per validator | Peak memory in MiB |
|---|---|---|---|
| `7948301` | 1,034; 1,040; 1,036 | 0.19; 0.18; 0.18 | 376; 387; 379 |
| `cd341a4` | 1,032; 1,030; 1,030 | 0.17; 0.17; 0.17 | 389; 401; 399 |

No run had a failed round, a refusal or a violation. Latency is unchanged, and memory is about 20 MiB higher. The fixes were measured only together, and the load uses no payment IDs, whose second transaction is described in [payments-across-releases.md](payments-across-releases.md).
