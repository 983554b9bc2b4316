# Rejoining over a narrow link

## Problem

On 150 machines with links of 50 Mbit/s, one validator fell 19 s behind under overload. The simulator reproduces that: relays keep pushing batches of 117 bytes a transfer, while the validator downloads blocks of 210.

    go run ./internal/testnet/sim/faulttail --fault kill --regions --validators 25 --failed 1 --mbit 50 \
        --rate 18000 --outage 8s --load 70s --discount 60 --count 3

## Options

Each change builds on the previous one. The figures are seconds from the restart to the first vote, on three seeds. The last column is the median of 16 of 50 validators that restart on fast links.

| Change | 18,000 tx/s | 10,000 tx/s, 13 s down | Fast links |
|---|---|---|---|
| None | Not under load | 11, 13, 13 | 4.2, 4.0, 4.8 |
| No batches beyond a lag of 2 s | Not run | 28, 11, 13 | 5.1, 5.1, 4.9 |
| They stop at a lag of 6 s, and resume at 2 s | 34, 48, 28 | 11, 10, 11 | 5.1, 5.1, 4.8 |
| They stop only after 4 s of downloading (chosen) | 45, 36, 38 | 12, 15, 11 | 4.1, 4.0, 4.8 |
| No repeated request while blocks arrive at their usual pace | 45, 36, 30 | 13, 14, 15 | 4.1, 4.0, 4.8 |

With one threshold, the batches stopped and resumed in turn, and each resumption pulled hundreds of them. Without the 4 s, every fast restart lacked the batches of its first live block. The last change shows no gain here. At 0.9 Mbit/s it ended a storm of duplicates that had filled the link for 30 s.

With that change, 7 validators at 300 tx/s still never rejoin at 0.9 Mbit/s. At 1.2 Mbit/s they took 34 to 45 s instead of 55 to 63 on four seeds, but about a third of further seeds did not rejoin. It might also delay the replacement of a slow source, so it is only in `experiments/downloads`.

Opening the download window by eight blocks for each fast delivery was rejected. On top of the first row, it gave 4.2, 4.0 and 4.8 s on fast links, and at 50 Mbit/s and 10,000 tx/s it gave 15, 15 and 17 s.

## What remains

**A link must carry blocks and batches together for the last heights.** Otherwise the validator reaches the head, gets batches again, falls back, and never votes under load. It should download only the ranges of blocks whose batches it holds. Packing blocks like batches would also save 45% of the bytes. Neither is built.

**Restarts on the fleet** took a median of 9.6 s. Five of their timelines show 0.25 to 0.3 s for each of about 24 blocks on cold memory, against 0.1 s after a pause, and waits of 1 to 3 s for single blocks. Even after a pause they took 8 to 11 s. At 488fb8b7 the median was 9.2 s, on 0.3 to 0.6 cores. Three of those timelines spend 2 s before the first request and up to 2.1 s waiting for one block. The simulator lacks such slow sources, so it cannot judge a wider window or an earlier repetition. On an EPYC machine with four validators, 10 million balances and 10,000 tx/s, one on two cores voted 2.0 s after each of three starts:

| Work in the first 2 s | Share of CPU time |
|---|---|
| Reading leaves from the page cache into new frames | 18% |
| Patching and hashing | 15% |
| Verifying and prefetching the live batches | 12% |
| Garbage collection | 7% |
| Verifying leaves | 6% |

No single cost there explains the fleet, and nothing here shortens its restarts. Packed blocks are the next step, because 49 validators download 2.7 GB from voters that each serve 8 MiB/s. That limit was [later raised](rejoin-at-short-blocks.md#the-servers-limit).
