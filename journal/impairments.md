# Packet loss, slow links and slow disks

## Problem

The reference fleet loses no packets and syncs a vote in 1 ms. Forwarding has a margin of 5 ms, and each block needs several fsyncs, so either could hide a latency tail.

## Method

[The last section](#impaired-networks-and-disks) has the fleet, the flags and the latencies. Each validator's metrics were read twice a second, and the slowest 1% of each history was matched to them by height and node. The impaired region is us-east, which is central and receives the most load. Disk limits began after the genesis import. Impairments of every machine include the clients.

There is one run a row, and hosts took up to a third of a core from single machines, so differences of about 20 ms may be noise. These are means in ms at the median validator during the burst:

| Impairment | Proposal delivery | Dissemination | Prevote | Precommit | Vote fsync | Block fsync | Cutoff to commit |
|---|---|---|---|---|---|---|---|
| None | 124 | 5 | 67 | 70 | 1 | 11 | 307 |
| 1% loss | 129 | 11 | 68 | 69 | 1 | 11 | 323 |
| 1 Gbit/s | 135 | 6 | 66 | 69 | 1 | 10 | 322 |
| 100 ms in us-east | 137 | 15 | 101 | 100 | 1 | 12 | 414 |
| 50 MiB/s in us-east | 135 | 6 | 67 | 68 | 1 | 12 | 314 |
| 50 MiB/s everywhere | 128 | 7 | 68 | 70 | 1 | 11 | 326 |
| 10 MiB/s everywhere | 164 | 9 | 110 | 87 | 12 | 199 | 828 |

## The slowest 1%

**No impairment.** They arrive just after a cutoff and wait a whole interval. 71% enter in asia, which commits 50 ms after us-east, and the five blocks with most of them have a proposer there.

**1% loss.** The voting phases do not change, since a quorum needs only 17 of 25 votes. The tail comes from missed cutoffs: 24% of the slowest were sent over 250 ms before the last transactions of the previous block, against none without loss. That fits a submission or a forwarded batch that waits for a TCP retransmission, as neither has a redundant path. Single proposals also arrived after up to 364 ms, against 276. The p99 rises by 46 ms and the p99.9 by 271 ms.

The fleet's MTU is 60,000 bytes. At 1,500, a batch has up to 40 times as many packets to lose, so this result is optimistic.

**1 Gbit/s.** The same pattern as without a limit. The median validator sends 4.3 MB/s of segments and batches, 3% of the link.

**A slow region.** A quorum must include us-east or asia, so each voting phase takes about 30 ms longer for everyone. 99% of the slowest enter in us-east, whose forwarded batches and receipts are delayed too. Its p99 is 1.65 s, and the other regions' 1.46 to 1.53 s.

**50 MiB/s and 3,000 IOPS.** We expected fsyncs to queue behind checkpoints, but this limit was too high to show it. A validator wrote about 65 MB of state during the burst, the slowest block fsync took 49 ms, and the slowest vote fsync 8 ms. The limiter passes a few MiB without delay, so a physical disk of that speed would add a block's transfer time. With five disks limited, their region had only 3% of the slowest requests.

**10 MiB/s and 200 IOPS.** This run was added to find the limit. The p99 was 1.62 s before the burst and at most 2 s in each of its first 16 seconds, although a block fsync took over 100 ms. Then checkpoints began. Each occupied its disk for about 4 s and delayed vote fsyncs by up to 1 s. Up to 13 of the 25 validators wrote one in the same second, and a quorum can omit only 8. One round failed, the next blocks shrank to 2,000 to 6,000 transactions, and nodes refused 30,661 lines as `overloaded`. Admitted ones waited up to about 13 s. A second round failed during the next checkpoints. The longest gap was 2.8 s.

## Decision

Nothing was changed, because only the last run exceeds 2 s. Neither of these options was built:

| Option | Expected effect |
|---|---|
| Spread checkpoints over their whole period, or limit their write rate | They start at a random 75-100% of a limit. That separates validators only while a checkpoint is short, and these had all started together |
| Send the last batch before a cutoff on a second connection too | Fewer missed cutoffs under loss, for more traffic at the proposer |

## What failed

A run with 5% loss has no latency figure and no checker result. All validators committed 81 blocks in 81 s and had all their peers in every sample, with 423 ms from cutoff to commit. But no runner had written its summary 19 s after the trace ended, when the machines were released. The cause is unknown; the drain and convergence timeouts allowed 20 s.

## Impaired networks and disks

25 validators of 2 cores, five in each reference region, with one client machine in each. Each row is one checked run of:

    --validators 25 --operators 10 --accounts 10000000 --duration 80s --rate 3000 --bursts 1 --burst-duration 40s

| Impairment | p99 | p99 in the burst of 10,000 tx/s | p99.9 | Failed rounds |
|---|---|---|---|---|
| None | 1.39 s | 1.40 s | 1.44 s | 0 |
| Every machine loses 1% of the packets that it sends | 1.44 s | 1.45 s | 1.72 s | 0 |
| Every link is limited to 1 Gbit/s | 1.41 s | 1.42 s | 1.47 s | 0 |
| Packets from the us-east validators take 100 ms longer | 1.61 s | 1.62 s | 1.68 s | 0 |
| Disks of 50 MiB/s and 3,000 IOPS on the us-east validators | 1.40 s | 1.41 s | 1.47 s | 0 |
| The same on every machine | 1.41 s | 1.42 s | 1.47 s | 0 |
| Disks of 10 MiB/s and 200 IOPS on every machine | **Infinite:** 5.9% `overloaded` | Infinite | Infinite | 2 |

The MTU is 60,000 bytes, so the same loss rate would affect more messages on an ordinary network. The disk limits pass bursts of a few MiB, and this state is cached. In the last row, concurrent checkpoints delay the votes of more than a third of the validators.
