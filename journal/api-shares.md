# Limits of the API that refused ordinary clients

Five failures had one trait: a limit against a hostile client also stopped an ordinary one. The figures are single runs on three shared cores, with one validator.

| Case | Cause | Change | Before | After |
|---|---|---|---|---|
| 30 concurrent transfers after 150 key rotations in a set of 150 | Node and client checked the order of every key of every set | A bounded cache of valid validator keys in each process | 16 failed; one `balance` took 1.78 s | None failed; 0.11 s |
| 480 KiB to the Go client at 135 kbit/s, in virtual time | Only a whole frame of 512 KiB postponed the ping, whose reply waited behind it | Frames of 48 KiB, which take 12 s at 32 kbit/s | Failed | Arrives |
| 800 connections at once from one address | At most 512 of an address could be unauthenticated | Only the node's limit of 2,048 remains | 288 reset | None |
| 10 replacements of 10 frozen subscribers | The node pinged after 60 s, and clients retry for 30 s | It pings after 10 s, and still waits 15 s for the reply | 4 exited | None; served after 25 s |

The shorter frames raise a client's socket reads from 640 to 1,560 a second at 50,000 transfers a second. In three alternating runs of `BenchmarkSettle`, a transfer took 14.1 to 15.6 µs of CPU time before, and 14.5 to 16.4 µs after.

## Shares of CPU time

All reads of a client waited in one queue, whose rate fell to 1/32 of the cores once settlement used half of them. Live blocks and the reads of a payment now each have their own queue, page slots and a floor of 1/8 of the cores. With one queue for both, a client's streams would delay its payments. The cost is that a flood of reads can take 9/32 of a busy node instead of 1/32.

Four validators on one core each settled 58,000 transfers a second for 20 s, at about 70% of the core. Four streams followed one node, which takes 232,000 transactions a second.

| Build | Streamed per second, in each run | Median lag | p99 of the lag, with the initial catch-up |
|---|---|---|---|
| One queue | 53,000; 60,000 | 1.2 s; 1.1 s | 14.8 s; 12.8 s |
| Three classes | 134,000 | 2.6 s | 8.1 s |
| And 2 ns instead of 4 for a byte of a live binary block | 223,000; 220,000 | 0.4 s; 0.6 s | 2.8 s; 3.1 s |

The floor alone was a wrong guess: the streams stopped exactly at 1/8 of a core by the estimate, and used about half of that. Beside 40,000 transfers a second, 300 callers of version 5's `PayOnce` paid 77 a second before and 150 after, in one run each.

## Options that were not built

- **Stored transitions served as bytes** would spare only the node. The cache also covers clients, catch-up and governance, which all decode sets.
- **Unbounded retries of an overloaded stream** would hide a seventeenth subscription forever, and would not help released clients.
- **A pause in accepting connections** at the limit would let one address delay all others.

## What remains

- A command still fetches every transition, and verifies its certificate. A stored checkpoint would remove that.
- A subscriber that is over 64 blocks behind catches up at the rate of bulk reads.
- HTTP/1.1 has no ping, so a frozen subscriber behind such a proxy keeps its stream until its buffers fill.
