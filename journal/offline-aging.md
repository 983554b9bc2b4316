# Aging a state without traffic

## Problem

The first run on 402 GB wrote 0.9 KiB per transfer, because its deltas were empty and no branch had overlays. A scaled model needed three million transfers to stop changing, which is 1.5 billion at full size, or two days at 10,000 tx/s.

## Options

| Option | Verdict |
|---|---|
| Run the traffic | Too long, and a volume without redundancy does not last. One of its 25 machines was lost after 32 minutes of an import. |
| Import with real deltas | Not built. The import would have to invent an earlier value for each changed balance, and the result could not be aged again. |
| **Rewrite only the branches** | Chosen. Each delta is padded with operations that insert nothing, to a size that simulated transfers leave. Each branch gets the overlays of a random point in its cycle, and a quarter of the pages between them stay free. |

## Check against traffic

The model of [branch-overlays](branch-overlays.md) has 16 million balances and 40 transfers per checkpoint. Each row is one run.

| State | KiB of pages per transfer | Write requests |
|---|---|---|
| Imported, first 40,000 transfers | 1.08 | 0.12 |
| Aged, first 40,000 transfers | 2.55 | 0.48 |
| After two million transfers | 2.63 | 0.56 |

Aging understates the bytes by 3% and the requests by 14%. The leaves stay in key order and keep their size, so a scan reads consecutive pages, and is faster than it would be after months of traffic. Empty operations are shorter than transfers, so a read applies about twice as many.

## 402 GB in the steady state

Aging took four minutes. [Sizing](../docs/sizing.md#measurements) has the results. The first trace ran outside its cgroup by mistake, because `--continue` starts the binary that a validator last ran; it had a p99 of 1.33 s and 11.3 GiB resident. The second, inside it, had 1.10 s.

| Goal | Result | Why |
|---|---|---|
| 2.3 KiB written per transfer | 2.2 to 2.3 KiB of pages | Met only by that counter. The usage file adds about 0.07 KiB, and aging understates by 3%, so we expect 2.4. The scaled model had predicted 2.7. |
| 10.5 GiB | **11.4 GiB** | Branches take 9.6 GiB, leaves 0.55 and the heap about 1. Evicting a tenth of the branches would meet it, at a quarter more reads (calculated). |
| First vote 5 s after a kill | **4.5 to 11.3 s of replay** | With nothing cached, a key needs its leaf and up to three pages for each of two branches, about 30,000 reads per block. The volume ran at 35,000 to 49,000 reads/s meanwhile, and a probe with the same concurrency got 47,000, so about two thirds of the time is the volume's. We took no CPU profile. Savepoints twice as often would halve the replay, but write the upper branches more often. |

A cache that survives a restart was not built. Shared memory would help only after a kill of the process, and would need its own validation. A node votes and holds 3,000 tx/s while its cache fills.

The checker's scan first reached 190 MB/s, because it alternated between reading 16 MB and hashing them. Eight concurrent scans began at 300 MB/s and later reached 760. After 502 GB and 20 minutes the volume lost a second machine, so the digest was never compared. The unreadable state was the only violation in that run, whose check covered all 3.6 million transactions. Three of the six kills, the slowest among them, belong to a run whose check we stopped for that change.
