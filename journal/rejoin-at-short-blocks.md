# Rejoining at short blocks

## Problem

On 150 machines (commit c0ae0a76, 100 ms blocks, 10,000 tx/s), 49 validators were down for 10 s: one region, and 19 of the 30 in the next. Five voted within 5 s of their start. 42 did not vote until the load ended, after 14 to 16 s. After a pause of the same validators, three heights took 0.9 to 1.4 s.

## Causes

**All of them asked one peer for each new block.** A downloader requested a block as soon as any peer claimed it. With collectors, claims arrive in heartbeats that are 1.1 s apart, so the first claim is the next proposal, which reaches everyone at once. A voter that a quorum needs serves 8 MiB/s, or about 14 such blocks a second. The timelines show that queue: 36 validators received block 593 one after another, from 1.8 to 4.8 s after its commit. The network made ten more blocks meanwhile.

**They also chose the same sources for older blocks**, because they measured the same round trips. The 11 survivors of the nearest region each sent 103 to 221 MB in a step of 25 s, where most others sent about 45. A part of that is relaying for their smaller group.

**A validator that was two heights behind had no votes to commit with.** A region without a live member has no collectors, and the other regions' collectors serve only one height after a commit. The validator held the proposal and the batches, and still needed the whole block. It also waited up to 1 s for the votes, because it learned the network's height about two heights late.

**Lagging validators requested batches that had committed.** In the simulator, one of them sent 4,000 requests after a pause. Holders refuse most of those, and answer the rest from the budget on which the voters depend.

The slow heights after the pause had other causes. Heights 493 and 494 waited for one slow machine of the exact quorum, and began before the return. At 496 the proposal was on time, but both European regions lacked batches for 0.4 to 1.1 s. The logs do not show whose batches those were, so the requests above are only a suspect.

## Decision

- A validator requests a block once a twelfth of the set, or 12 peers, claim it, or after 250 ms.
- Its first latency estimate of each peer has a fixed and a random part, of up to 150 ms each. Validators that have returned are sources like any other.
- With short blocks, the window opens by four blocks for each delivery.
- After a downloaded block, a validator does not wait for votes before it downloads the next. In a set with collectors, it also requests the commit certificate alone if it holds a proposal, with the existing header request.
- It requests no batch while the network is past its height.

The servers' limits are unchanged, and no message is new.

## Measurements

    go run ./internal/testnet/sim/faulttail --fault kill --validators 150 --failed 49 --regions \
        --block-interval 100ms --outage 10s --load 19s --discount 45 --count 1

Each figure is one simulated run of seed 0. The times run from the end of the fault to the first prevote at an undecided height. They omit the start of the process, which took about 1 s on the fleet.

| Median; slowest, in seconds | Before | Claims, random estimates, window, no wait | All changes |
|---|---|---|---|
| 49 of 150 killed | 6.9; 8.1 | 3.4; 4.7 | 3.4; 3.8 |
| 49 of 150 paused | 7.3; 8.1 | 3.1; 5.1 | 3.6; 4.9 |
| 24 of 75 killed | 3.1; 4.2 | 2.4; 3.0 | |
| The same with 1 s blocks | 5.3; 7.1 | | 3.1; 4.2 |
| 1 of 75 killed | 2.6 | | 2.5 |

| Slowest receipt after the return, in seconds | Before | All changes |
|---|---|---|
| 49 of 150 killed | 1.20 | 1.10 |
| 49 of 150 paused | 1.41 | 1.22 |

The simulator thus shows the first problem at half of its size, and does not show the second. It has no slow start of TCP, and its machines vary less.

One run with real processes and TCP had 32 validators at 2,000 tx/s, on 11 cores that other programs also used. Ten were down for 10 s, and voted 2.3 to 5.3 s after their start. The one whose timeline I read voted within three heights of its last download. No round failed, but receipts took up to 2.4 s meanwhile. A survivor's threads waited for a core five times as long as they ran, and there was no run without the changes, so this shows only that they work.

The fixed part of the estimate and the suspended repairs together took 24 of 75 from 2.4; 3.0 to 2.1; 2.8 s after a kill, and from 2.7; 4.1 to 2.5; 3.5 s after a pause. The request for the certificate gained nothing with 150 validators, even with `--download-delay 400ms` (3.8; 4.7 s either way). It matters once a download takes two heights. With 36 validators and 600 ms, the slowest of four seeds took 2.7 to 5.5 s without it, in one seed until the load had ended, and 1.9 to 2.7 s with it (`TestRestartedRegionVotesAlthoughDownloadsTakeLongerThanHeights`).

## Wrong guesses, and what remains

- I first blamed the small window. The simulator's window was stuck at four blocks only because its overlay scaled one constant and not the other.
- Execution now takes much of the remaining time. A single validator needs 2.5 s on the simulated machines.
- One slow source still delays the blocks behind it for over a second, until its request is repeated. An earlier repetition for the first missing block is not built, because it would double the bytes on a slow link.
- A validator whose processors barely exceed the load still rejoins slowly (`TestRestartedValidatorVotesInTimeForASecondFault`).

## The servers' limit

On the [third fleet](lanes-on-the-fleet.md#the-third-fleet), 49 validators were killed twice for 15 s. The table follows from their logs and timelines. The timelines hold three fifths of the heights, so the two rows that are sums over heights are scaled means. The other rows are medians.

| Seconds | 1 s blocks | 100 ms blocks |
|---|---|---|
| Launch until the state is open; of that, replay | 1.0; 0.7 | 0.8; 0.5 |
| Until the node reports its download, counted from the launch | 2.0 | 1.7 |
| Waiting for single blocks | 2.5 | 0.5 |
| Executing and committing the downloaded blocks | 3.1 | 4.4 |
| From the last download to the first precommit | 0.9 | 0.5 |
| Launch to first vote: median; slowest | 9.6; 11.3 | 7.9; 14.7 |
| CPU seconds until then | 9.0 | 9.2 |

In the step with 1 s blocks, each of the 11 survivors of us-west sent 164 to 196 MB, where the others sent about 80. We took that narrow range for their limit of 8 MiB/s, and the simulator then showed the waits, which an earlier entry had said it could not:

    go run ./internal/testnet/sim/faulttail --fault kill --validators 150 --failed 49 --regions \
        --discount 45 --outage 13s --load 21s --download-delay 300ms --count 1

| Each change alone, on seed 0 | Median; slowest, s | p99 of receipts after the return, s |
|---|---|---|
| None | 6.3; 8.2 (seeds 1 and 2: 6.1; 7.2 and 5.8; 7.8) | 1.58 |
| Four times the random part of the estimates, and 48 claims before a request | 4.1; 5.2 | 1.79 |
| 16 MiB/s | 4.1; 5.2 | 1.58 |
| 24 MiB/s | 3.2; 4.1 (3.1; 4.1 and 2.8; 4.8) | 1.61 |
| 48 MiB/s | 3.2; 4.1 | 1.61 |
| 24 MiB/s unless the uplink is paced, with the former burst of 6 MiB (c1694ec6) | 3.2; 5.1 | 1.58 |

A window that opens twice as fast gained nothing with 76 validators (4.1 to 4.8 s either way). Wider random estimates would also send a single restart to distant sources. With 76 validators, 100 ms blocks and a pause, 24 MiB/s took the median of three seeds from 2.5 to between 1.9 and 2.1 s, and raised the p99 after the return from 0.76 to 0.86 s on one.

Thirteen real processes had the reference round trips, 100,000 accounts and 10,000 tx/s, and four were killed for 13 s. They shared 11 cores of a machine with a load average of 120 to 190. The checker found no violation.

| Links | Build | First vote: median; slowest, s | p99 after the return, s | Refused after it |
|---|---|---|---|---|
| Unlimited, alternating | Before | 6.1; 6.7, 4.7; 5.7, 5.1; 5.3 | 2.4, 1.5, 1.8 | None |
| | c1694ec6 | 3.9; 4.2, 4.2; 5.7, 4.1; 5.0 | 1.5, 2.0, 1.5 | None |
| 100 Mbit/s | Before | 7.9; 9.3, 9.4; 10.5, 9.2; 10.5 | 3.3, 4.1, 3.8 | 0, 622, 5,251 |
| | 24 MiB/s always | 17.5; 17.8, 9.9; 11.1 | 7.0, 4.0 | **10,011, 14,444** |
| | c1694ec6 | 9.0; 9.6, 7.9; 10.8 | 2.6, 2.9 | None |

The higher rate without a condition was our first choice, and the simulator, whose links lose nothing, showed no harm from it at 100 Mbit/s. Some of those runs were already slow before the return, so they give only the direction.

**The limit is 8 MiB/s again.** With c1694ec6, the [last fleet](release-6-fleet.md#a-failed-third) had a median of 6.5 to 6.8 s, which still misses 5 s. But both returns from a pause were followed by a block gap of 2.1 and 2.3 s, where the third fleet had 0.6 and 1.4 s. Those fleets differ in processors and noise, so neither effect is proven. Every client waits for such a gap, whereas a late voter only delays the tolerance of a further fault.

What remains:

- Without any waiting, the fleet's other rows leave 6 to 7 s. Execution on cold memory is the largest part, at about 20 µs for each transaction.
- The node dials its peers only after the replay. Overlapping both could save 0.7 s at most, and is not built.
- On links of 100 Mbit/s, a returning third needs 8 to 11 s, and raises the p99 to 3 or 4 s with either limit. Packed blocks would save 45% of those bytes.
