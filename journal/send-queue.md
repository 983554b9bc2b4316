# One paced send queue

## Problem

With every link limited to 50 Mbit/s, release 5.1 fell to 190 tx/s on the reference fleet, although its load needed 32 Mbit/s. With an MTU of 1,500 and 1% loss, its p99 was 2.1 s. Versions up to 5 keep the segment stream, so the repair had to change nothing on the wire.

Two test beds gave the figures below, one run each unless stated. Both have the reference fleet's round trips.

- **Processes:** `nerova devnet run` with 25 validators in network namespaces on one AMD EPYC machine with AVX-512, so without hints. A router in user space applies the delay, the loss and a drop-tail queue of 100 ms in each direction. The MTU is 1,500, and clients pass the validators' links.
- **Simulator:** 150 validators with hints. Its links slow down under load and lose nothing, and the 15 s include that transient.

      go run ./internal/testnet/sim/faulttail --fault narrow --mbit 50 --rate 15000 --hints --outage 15s --load 15s --discount 45 --count 3

The router's counters showed what the simulator could not. During the collapse the median link was 30% full, yet the uplinks together dropped up to 7,800 packets a second. Each of a relay's 24 connections paces itself as if it had the link alone, so every burst overflowed the queue that they share.

## Result

[The last section](#runs-of-real-processes) has the alternating runs of processes, on a machine without AVX-512. Three fleets shared it in the first series, where 1% loss gave a p99 of 1.88 to 1.92 s against release 5.1's 2.33, 2.42 and 24.7 s. That missed the target of 1.8 s, and fast links were also 0.25 s slower than usual, so the series for loss was repeated with one fleet at a time. With AVX-512, 50 Mbit/s carried 12,600 tx/s in one run.

| Simulator | Release 5.1's path | Repaired |
|---|---|---|
| 50 Mbit/s, 15,000 offered, seeds 0 to 2: tx/s | 6,712; 7,327; 4,116 | 11,785; 11,633; 7,809 |
| Longest gap, s | 5.7; 5.0; 6.9 | 2.0; 2.1; 3.3 |
| Bytes per transfer | 511; 506; 1,052 | 371; 358; 500 |
| 30,000 offered: tx/s; gap | | 10,063; 2.9 s |
| 10,000 offered: tx/s; p99 | | All; 2.6 s |
| 100 Mbit/s, 10,000 offered: p99 | 1.90 s | 1.72 s |

At `d73c99c7`, seeds 0 to 2 gave less: 10,785, 11,473 and 6,733 tx/s, with gaps of 2.0, 2.1 and 4.6 s. We have not found the cause.

The limit is the link over the bytes of the code: 6.0 MB/s of payload over 360 bytes is 16,700 tx/s in the simulator. With processes, 210 bytes of shards and the receipts leave about 22,000.

The controller was later kept from lowering its rate without end. These runs of processes alternate the builds before and after that, one network at a time, without AVX-512 IFMA. None had a violation. Other tenants took up to six cores.

| Case | `addd3a8d` | `d57004c7` |
|---|---|---|
| 50 Mbit/s, 20,000 offered: tx/s | 10,449; 6,837; 11,145 | 10,708; 8,772; 11,166 |
| Worst 10 s | 7,888; 3,002; 10,005 | 7,835; 4,777; 8,612 |
| Longest gap, s; failed rounds | 2.8, 3.0, 2.0; 1, 1, 0 | 1.7, 2.9, 3.7; 0, 1, 4 |
| p99 of accepted payments, s | 23; 38; 27 | 24; 30; 34 |
| 1% loss at 10,000 tx/s: p99, s | 1.68; 1.62; 1.61 | 1.60; 1.60; 1.70 |

## A regression that was none

One later run of 13 validators committed [4,457 tx/s](lanes-under-faults.md#real-processes-beside-release-51) and left accepted payments unanswered. We repeated both workloads at 50 Mbit/s and protocol version 5, on 11 cores of an EPYC machine with AVX-512 whose load average was 80 to 180. The first row alternates the builds.

| Validators and steps | Measure | `addd3a8d` | `08305f49`; in the first row `fe087f43` |
|---|---|---|---|
| 25, `20000:30s,1000:8s` | tx/s | 8,141; 11,456; 9,028 | 10,993; 11,072; 9,168 |
| | Longest gap, s | 1.8; 1.7; 2.0 | 2.2; 1.8; 1.9 |
| | p99 of accepted payments, s | 26; 23; 26 | 20; 22; 26 |
| 13, `25000:30s,1000:8s` | tx/s; gap | 10,267; 3.8 s | 11,480; 2.3 s |
| 13, `3000:3s,25000:22s`, as in that run | tx/s; gap | Not run | 10,178 and 7,334; 2.0 and 2.4 s |

No payment was unanswered, and the checker found no violation. So neither a commit nor the workload explains that run, and no code changed.

Too little CPU time gives both of its symptoms with either build. On three cores, the last workload committed 2,926 tx/s at `addd3a8d` and 2,325 with the present code, and left over 180,000 payments unanswered. Those two runs started before their set-up had ended and their clients fell up to 40 s behind, so they are no measurements. We have no record of the load during the original run, so this cause is an inference.

## Each change alone

On processes, in the order of building. Other work shared the machine.

| Change | Measure | Before | After |
|---|---|---|---|
| Paced queue and small socket buffers | tx/s at 50 Mbit/s, 20,000 offered | 3,200, 10 failed rounds | 6,700 with the first controller |
| Controller that ignores busy processors | The same, 15,000 offered | 11,200 | 12,800 |
| Restart of BBR's startup phase | p99 at 10,000 tx/s with 1% loss | 2.33 s | 1.63 s |
| Capacity from the rate, balanced relays | tx/s at 50 Mbit/s, 20,000 offered | 9,300, 10 failed rounds | 10,900, none |
| Spread batches, no credit, the next proposer first | The same | 10,900 | 11,400, one failed round |
| Paced clients | The same; packets dropped at uplinks | 11,400; 89,000 | 12,600; 47,000 |

The second row also gave the router a higher scheduling priority. It had run up to 150 ms late, so the first row understates both builds.

In the simulator on seed 0, each row removes one part from 11,785 tx/s without a failed round. Seeds differ by more than the last three rows do.

| Without | tx/s | Failed rounds |
|---|---|---|
| Everything but the queue and cancellation | 3,995 | 2 |
| The capacity from the rate | 5,343 | 3 |
| The order of recipients: rotated, the next proposer first | 7,011 | 1 |
| Balanced relays | 7,859 | 2 |
| Spread batches and withheld credit | 10,428 | 0 |
| The later pull and the total limit on replies | 11,785 | 0 |
| Cancellation | 12,357 | 0 |

So the queue alone gains nothing where links lose nothing: it prevents loss, and it supplies the rate from which the rest follows. Once blocks fit the link, little is left to cancel or to pull. We keep both as bounds for the rounds that still fail, without a measured gain.

On loopback the queue adds about 1 µs to a small message: `BenchmarkBurst` took 22.9 to 24.4 µs of CPU time instead of 21.5 to 23.7 for one, and 81 to 84 instead of 56 to 62 for 32.

## Finding the rate

| Option | Verdict |
|---|---|
| A configured rate | An operator rarely knows it, and other traffic changes it |
| One window of bytes in flight | With round trips from 2 to 200 ms, it does not bound the shared queue. Not built |
| Delay or loss that most paths have in common, from `TCP_INFO` (chosen) | No traffic of its own, and works beside every release |

Wrong guesses:

- **Delay alone starts pacing.** A busy start-up delayed all paths by 200 ms, and the nodes paced themselves at 1 Mbit/s. Pacing now needs traffic, and loss or 750 ms of delay.
- **Acknowledgements show the rate.** Those of near and far peers overlap, and showed 1.5 times the link. The meter dates them back by their round trips.
- **The rate may grow with the time since congestion.** Relays that burst every few heights then overshoot each time. It grows only while it delays messages.
- **A lower rate ends congestion.** Other traffic or random loss outlasts every backoff. In the link model of `rate_test.go`, a fast link with up to 100 ms of jitter and 3% loss carried 12% of its load after 90 s. Pacing now stops to measure the link again at a quarter of the highest peak, and that link carries all of it. A threshold of 15% gave 96%.
- **A third of the peers excludes a faulty one.** A third of two is none, so one lossy peer cut the model's throughput to 4%. One of two is now ignored.
- **Blocks may use all of the rate.** In `TestNarrowLinksCarryALoadThatFitsThem`, 70%, 80% and 85% gave about 730, 860 and 857 tx/s, and at 92% one of four seeds failed a round. With 150 validators, 70%, 85% and 92% gave 11,539, 11,785 and 10,968.

## Loss and BBR

With 1% loss, whole seconds of one node's batches missed their block. We infer that BBR had left its startup phase at the rate of the relayed shards, and then raises that by a quarter in eight round trips, while a busy node's link to the proposer needs several times as much at once. Selecting Reno and then BBR on an idle socket starts that phase again and keeps the window. Afterwards 0.4% of the payments took over 1.75 s instead of 2.3%. Most of the rest lost one packet just before a cutoff.

Without BBR we found no remedy: CUBIC's window under loss is a property of each connection, and more connections would change the wire. In a private network namespace on Linux 7.3, with CUBIC as the algorithm that the host does not allow:

| Attempt | Result |
|---|---|
| An unprivileged process, or root without `NET_ADMIN`, selects it | `EPERM` |
| The namespace makes it its default, as `--sysctl` would | `EPERM`; the allowed list is read-only there |
| An unprivileged process with `NET_ADMIN` selects it | Works |
| A new namespace | Inherits the host's default |

So only the host can provide BBR. A node refuses its first start without it, but not a restart: one kernel update could otherwise halt the network.

## What stands in the way

- **The next proposer's downlink** carries the parent's shards and its own block's batches together. It then votes late, a second validator proposes too, and both stream. That caused the second failed round of seed 2. Lanes remove both the forwarding and the turn.
- **A failed round still sends its block again**, because a segment's ID names its proposer.
- **Accepted payments wait up to 30 s at the busiest nodes** under overload. Admission takes seven blocks to shorten its queues, and proposers give each sender an equal part.
- **Few validators on very narrow links do worse.** Eight processes at 16 Mbit/s with 6,000 tx/s offered committed 2,400 tx/s, with a gap of 5.2 s, and 1,400 before clients were paced. Their downlinks overflow, which a sender does not see on most of its paths. The checker's download of blocks timed out in both runs, so they are unchecked.
- **Only traffic to peers starts pacing.** Clients that download blocks can fill the link of an idle node, and failed rounds in those runs.

## Runs of real processes

25 validators ran protocol version 5 in network namespaces on one machine of 32 cores without AVX-512. A router in user space applied the fleet's round trips, an MTU of 1,500 and a queue of 100 ms, also to clients. Each cell has three alternating runs of `nerova devnet run --steps`. Three such networks shared the machine, except under loss, which raised every p99 by about 0.25 s. Other tenants slowed the first run of release 5.1 in both series, and most runs under loss.

| Links and steps | Measure | Release 5.1 | `addd3a8d` |
|---|---|---|---|
| 50 Mbit/s, `20000:30s,1000:8s` | tx/s in the first step | 3,029, with two violations; two runs did not end in 125 s | 9,936; 9,829; 8,191 |
| | Worst 10 s of that step | 1,915 | 8,194; 8,981; 6,028 |
| | Longest gap between nonempty blocks, s | 13.0 | 1.8; 1.9; 2.0 |
| 100 Mbit/s, `3000:6s,10000:15s,3000:5s` | p99, s | 13.2 with 37 refusals; 1.84; 1.82 | 2.03; 1.84; 1.88 |
| The same, with 13 validators on release 5.1 | p99, s | 1.97; 2.31; 1.82 | 1.96; 1.75; 1.78 |
| Unlimited, the same steps | p99, s | 1.73; 2.47; 1.70 | 1.65; 1.69; 1.71 |
| 1% loss, `10000:28s,1000:2s` | p99, s | 12.8; 2.20; 1.74 | 1.75; 1.74; 1.74 |

Release 6 failed no round, and refused payments only at 50 Mbit/s.

At protocol version 6, `073a8dea` ran `--steps 3000:10s,10000:25s` on such a machine, one network at a time and with recorded regions. No run failed a round or refused a payment. A validator sent its peers 144 to 155 bytes for each transfer at 10,000 tx/s, and used 0.37 to 0.45 cores.

| Links | p99 at 3,000 tx/s, s | p99 at 10,000 tx/s, s |
|---|---|---|
| Unlimited, while other tenants took CPU time | 1.34 | 1.49 |
| 100 Mbit/s | 1.33 | 1.39 |
| 50 Mbit/s, two runs | 1.33; 1.33 | 1.44; 1.44 |
| 1% loss, two runs | 1.53; 1.51 | 1.67; 1.63 |
