# Settling with exactly a quorum

## Problem

With 49 of 150 validators down, every one of the other 101 must vote. Normally the slowest third does not matter; now the slowest and the farthest machine decide every phase. At 10,000 tx/s the time from cutoff to commit rose from 410 to 660 ms at best. One machine of the fleet lost 0.6 of its 2 cores to other tenants.

## Runs before the change

Reference fleet, 10,000 tx/s, one run each.

| Fault on 49 | Longest gap between non-empty blocks | p99 from 10 s later |
|---|---|---|
| Killed | 1.8 s | about 2.0 s |
| Paused, 20 s after 49 others had restarted | 8.6 s; the checker reported 6.2 s without any block | over 7 s |
| Killed, another 49 | 2.4 s | infinite (3,221 refusals) |
| Paused, the next proposers | 5.8 s | infinite (2,472 refusals) |
| Cut off by proxies on the same two cores | 5.7 s | infinite |

In the second run some survivors were still catching up, so there was no quorum for 3 s of that gap. Dead proposers were not the cause in any run for which we have logs. The failed rounds had a proposal and 100 prevotes; one validator was late.

Two of our own policies made it worse:

- **Timing out.** The next round needs the same late validator, which must first discard its work.
- **Shrinking blocks.** Most of the 900 ms budget was now network delay, so the limit fell below the offered load and clients were refused, although larger blocks at 1.2 s would have kept up.

## Change

Round 0 waits 800 ms longer while at most 2% of power is missing. The budget grows by 400 ms while less than three quarters of power votes. A node's share of a block is computed over the voting validators, and the limit grows by at most half per block. [docs/performance.md](../docs/performance.md) has the figures afterwards.

We rejected longer timeouts for every round, because two failed rounds and a leaderless one would no longer fit in 5 s.
