# Lanes, collectors and the measured deadline on 150 machines

## The questions

One machine holds 25 validators under load, or 60 nearly idle. That leaves open what only 150 processes with their own cores and links can show:

1. A relay copies each batch to 29 peers, not to 4. Do lanes still carry 10,000 tx/s at 100 and 50 Mbit/s, and do they keep their goodput under overload?
2. Does a height cost under 70 ms of CPU time with regional collectors? The overlap of heights depends on that.
3. What is the p99 with short blocks, and the slowest receipt when 49 validators with the proposers fail?
4. Does the switch from segments to lanes fail a round?

The smallest cluster that answers these is the reference fleet itself. A short run comes first, so that its findings can be fixed before the second.
