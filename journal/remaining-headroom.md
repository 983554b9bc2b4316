# What separates the results from the goals

Figures are from the reference fleet at `b011387`. [performance.md](../docs/performance.md) has the results.

## 40,000 tx/s

At 36,000 tx/s a transfer costs the node 26 µs, against 46 µs before hints and deltas. The machine spends another 0.5 core on tunnels, the kernel and time lost to its host. Three runs had a p99 of 1.66, 1.83 and 1.88 s. The slowest machines are saturated, and their clients set the p99.

| Function, five profiles of 12 s | Share of the node's CPU |
|---|---|
| Field multiplication for signatures | 13.5% |
| SHA-256 compression | 12.0% |
| Loading leaves into the processor's cache | 6.3% |
| System calls | 5.8% |
| Copying | 4.6% |

No other function exceeds 2%. One run at 40,000 on an earlier commit committed about 39,000 a second, but began with a block limit of 24,000, never cleared that backlog and refused 2%. The limit was raised afterwards; 40,000 was not measured again.

| Option | Estimated gain | Why it is not built |
|---|---|---|
| Execute segments before the cutoff | Up to 200 ms of latency | It rehashes hot paths for each segment, and CPU is the limit |
| Own AVX-512 hashing | 2.8 to 3.5 times on SHA-256, measured in a prototype | A second implementation, in own assembly |
| Move clients away from a lagging node | The slowest 1% | It changes the SDK's choice of nodes, and was not tried |

## Ten times CometBFT

Tuned CometBFT holds between 6,000 and 7,000 tx/s, so the goal is at least 60,000. At 26 µs that is 1.56 cores before the network, and above the roofline of about 50,000.

## 0.4 core at 3,000 tx/s

The node uses 0.19 of the machine's 0.48. Most of the rest is the tunnel's work on small messages. Relayed votes [saved 0.03 core and cost 39 ms](dissemination-alternatives.md), so they were rejected at this size.

## 100 MB/s for snapshots

The state arrived at 82 MB/s from five sources, on two cores. On one machine it arrives at 117 to 147 MB/s. The tunnel needs a core for about 90 MB/s, which is the probable limit; no profile was taken on the fleet.

## 1,000 validators

Direct votes [collapse there with 1 s blocks](dissemination-alternatives.md) on shared machines, and relayed votes do not. Relays exist only in the experiment, because they need a fallback for failed relays.
