# What each optimization of release 5 gains alone

The fleet runs measured only the sum of the changes. `experiments/ablation/switches.patch` adds a switch for each to commit 1cd12bb.

Five validators of 2 cores, one in each region, settled 20,000 tx/s for 24 s on a million Zipf accounts. Each also admitted a fifth of the load, from one client machine. The machines are shared AMD EPYC with AVX-512 IFMA. Each figure is one run that passed the checker.

| Disabled | Cores of a node | Cores of its machine | Cutoff to certificate, median ms | p50, ms |
|---|---|---|---|---|
| Nothing | 0.48; 0.48; 0.50 | 0.62; 0.67; 0.69 | 300; 299; 305 | 981; 977; 979 |
| IFMA, so AVX2 with hints | 0.59 | 0.73 | 310 | 990 |
| IFMA and AVX2, so portable with hints | 0.67 | 0.84 | 317 | 1,014 |
| Vector hashing | 0.57 | 0.77 | 315 | 987 |
| Omitting the hints | 0.49 | 0.71 | 304 | 978 |
| That and compression | 0.50 | 0.74 | 312 | 998 |
| Early execution | 0.45 | 0.64 | 347 | 1,033 |
| Nothing, with 300 ms blocks | 0.57 | 0.78 | 285 | 611 |
| Execution on an uncommitted parent, with 300 ms blocks | 0.56 | 0.77 | 295 | 607 |

- Per transfer, AVX2 saves about 4 µs, IFMA another 5, and vector hashing 4.
- The compact wire saves the node almost nothing. Its 4 µs are in the kernel and the tunnel, and barely exceed the spread.
- Early execution buys 46 ms for 2 µs.
- Execution on an uncommitted parent shows no gain at this load. Its [emulated gain](early-execution.md#overlapping-heights) needs blocks whose execution takes most of the interval.

The p99 is omitted because it ranged from 1.54 to 2.04 s with nothing disabled. The load stepped up from 5,000 tx/s while the capacity was still 17,500, which left a backlog. Commit 8a06070 later let the capacity grow in that situation.

## Without AVX-512

On 10 million accounts with `GODEBUG=cpu.avx512f=off`, these validators held 35,000 tx/s for 30 s at a p99 of 1.82 s, on 1.42 cores of a machine. With AVX-512, 45,000 gave 1.79 s during [another comparison](latency-timeline.md#changes), and 55,000 gave 2.13 s on 1.59 cores. No higher rate was tried without it.

## Against releases 3 and 4

Release 5 had used 14% more CPU time than release 3 without IFMA, and 40% more memory than release 4. Four changes addressed that, and were not measured apart:

- AVX2 kernels verify signatures, and the SHA extensions hash two messages at once (9bf96e0). The CPU time was then still 6% higher, within the spread.
- On 32 cores a multiscalar sum was split into up to 16 parts, each of which sums its own buckets (08124b3). That summation fell from 26 to 48% of the time of the bucket additions to 11 to 20%.
- Each core's idle patcher kept 1.1 MB and a staged view (7795dbb).
- Recent blocks kept their decoded instructions (a0fa4f1).

These are alternating runs of seven validators on 32 shared EPYC cores, with `GODEBUG=cpu.avx512f=off` and without `.git`. Each cell has the earlier release, then release 5.

| Workload and commits | p99, ms | Cores per validator | Peak memory, MiB |
|---|---|---|---|
| Mixed bursts of 40,000; 64012a3, 1cd12bb | 1,188; 1,209; 1,190 / 1,095; 1,103; 1,102 | 0.47; 0.48; 0.49 / 0.45; 0.44; 0.47 | 1,081; 1,082; 1,069 / 1,047; 1,038; 1,029 |
| `make bench`; 64012a3, ce4747a | 1,055; 1,044; 1,046 / 1,033; 1,032; 1,032 | 0.21; 0.18; 0.18 / 0.20; 0.19; 0.20 | 364; 367; 380 / 381; 377; 373 |
| `make bench BENCH_FLAGS=--restart-only`; a13df7e, 1cd12bb | 1,061; 1,048; 1,048 / 1,029; 1,031; 1,032 | 0.22; 0.20; 0.20 / 0.18; 0.18; 0.19 | 435; 413; 444 / 367; 405; 380 |

In the second row the median CPU time is higher, within the spread. Its two sides upgrade through different versions, and from version 4 a transfer also reads its sender's signers.
