# CI runs its groups concurrently, on separate cores

## Problem

`.ci/run` took 33 minutes on 32 cores, and mostly waited. On an AMD EPYC of 32 cores, the end-to-end tests took 492 s, of which 24 tests ran one after another for 337 s while 95% of the machine was idle. Twenty packages with real timeouts also ran one at a time, for 265 s and again for 310 s under the race detector.

## Options

Each figure is one run, with other work on the machine.

| Change | Result |
|---|---|
| Every end-to-end test is parallel, 16 at a time | 492 to 198 s. Chosen. The longest test, an expected failure, waits 125 s. |
| Compilers that tests start run at the lowest priority | Chosen, so that the installation test can run beside validators. |
| Packages with real timeouts get four cores each, in two groups of eight cores beside the end-to-end tests | 575 s in all became 180 s, hidden behind the end-to-end tests. Chosen. |
| Linters, guards, mutations and tests without real timeouts share all cores first | Chosen. They take about 150 s, except under the race detector. |
| Parallel tests in `synchronization/snapshot`, which takes about 300 s under the race detector | 311 s, with 940 s of system time. Rejected; the package starts with the first group instead. |
| `synctest` for the tests of `client` and `transport` | Not built. They take 63 and 25 s, which is no longer on the critical path, and they test real sockets. Both need an in-memory dialer first. Their real timeouts remain a risk on a starved machine. |

With the first four changes, the whole run took 12 minutes 50 seconds, with a partly filled build cache.

## Wrong guess

We expected the simulator to bound the first group. It was the snapshot package under the race detector.
