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

## Later rounds and slow relays

With faster execution and a deadline for each height, two fleet runs still had gaps of 5.1 and 5.2 s. In both, round 1 held the whole backlog (15,030 and 22,444 transactions) and timed out one or two prevotes short. A later round streams nothing ahead, and the slowest machines needed five times the median to execute.

- Every round now gets `nearQuorumAllowance`, within the deadline.
- A later round has a fifth of the block limit.
- A validator for which a bare quorum waits stops proposing and relaying, and the next block's segments wait for the prevote certificate.

With the first and third change, a cut-off by proxies had a gap of 3.7 s but an infinite p99: one machine took up to 2 s to commit a block. With all three, on other machines and with a real partition, the gaps were 1.1 to 2.5 s and the p99 1.62 to 1.71 s; round 1 committed 7,924 transactions. The gains were not separated from each other or from the change of machines. A bare quorum still runs at the speed of its slowest member.

## Missing links

In one further run, the fleet's tunnels were reported down between two survivors and 46 or 47 other machines. With 49 validators paused, exactly those two lacked the next proposal, and no block committed for 13.4 s. The checker did not know of the links and reported the gap. Votes are not forwarded, so a bare quorum needs every link between its members. The eight failed rounds also left the block limit near 500, and it needed ten blocks to pass 10,000. Forwarding votes in a stalled round, and keeping the limit after an outage, are not built.
