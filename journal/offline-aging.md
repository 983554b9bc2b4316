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
