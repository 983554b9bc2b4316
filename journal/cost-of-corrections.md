# What the corrections cost on the main job

`make bench` ran three times on each of two commits, in turn, on a 32-core AMD EPYC virtual machine, whose host was busy during the second run of `211ad2d` and the third of `7948301`. It upgrades seven validators from release 3 to 5 at 3,000 tx/s, with two bursts of 10,000. The checkouts had no history, so each built its earlier releases from its own tree.

| Commit | p99 in ms | Cores per validator | Peak memory in MiB |
|---|---|---|---|
| `7948301` | 1,034; 1,031; 1,037 | 0.19; 0.18; 0.20 | 405; 422; 410 |
| `211ad2d` | 1,031; 1,121; 1,032 | 0.18; 0.22; 0.17 | 388; 408; 401 |

No run had a failed round, a refusal or a violation. The ranges of latency, CPU time and memory overlap. The fixes were measured only together, and the load uses no payment IDs, whose second transaction is described in [payments-across-releases.md](payments-across-releases.md).
