# What a failed round still costs

## Problem

On the reference fleet, pausing 49 of 150 validators gave a slowest receipt of 3.4 s, and a 300 ms disk in a bare quorum a p99 of 2.7 s. Both goals are 2.5 s. Two scripted scenarios also failed on other seeds than their default.

Every figure below is simulated unless it names the fleet. The tables from `make fault-tail` use `--discount 58`, which is 11 µs per transfer.

## A paused third

We guessed that the round change was too slow. But the model gave 2.7 to 2.9 s, and only matched the fleet once its clients took 800 ms instead of 500 to reach another node. They then miss the cutoff of round 1, and wait for the next block.

The table has the slowest receipt in seconds at 150 validators, for pauses 50 ms before and 30 ms after an outline.

| Client failover | 500 ms | 650 ms | 800 ms |
|---|---|---|---|
| Before | 2.70, 2.76 | 2.72, 2.90 | 3.35, 3.48 |
| The next cutoff after 500 ms instead of a block interval (chosen) | 2.69, 2.76 | 2.73, 2.87 | 3.27, 3.12 |
| That, with a silence timeout of 250 ms instead of 350 | 2.56, 2.63 | 2.98, 3.04 | 3.04, 2.94 |
| That, with round 1 collecting 150 ms longer | 2.82, 2.90 | 3.20, 2.94 | 2.84, 2.97 |

A faster round change only makes more clients miss the round, and a slower one delays everybody. The shorter silence timeout also tolerates a stall of only 150 ms. We took neither.

One later fleet run gave 2.4 s for the pause, 1.7 s for the kill and 3.5 s for the partition. It confirmed that the slowest payments settle in the block after round 1. A node that is cut off still answers its clients, and needs 800 ms of silence to send them elsewhere.

**The goal of 2.5 s is missed.** With prompt clients the 2.7 s consist of:

| Step | Seconds |
|---|---|
| The oldest payment waits for the failed cutoff | 1.15 |
| The proposer's silence, and the complaints | 0.5 |
| Signed timeouts | 0.15 |
| Forwarding to the new proposer | 0.3 |
| Sending, executing and deciding 18,000 transfers, none of them streamed | 0.6 |

Reusing the failed round's segments gained 0.15 s in a prototype. The rest needs a shorter block interval, or clients that send each payment to two nodes.

## A slow disk in a bare quorum

Each block waited for four fsyncs in a row on that validator: the parent, the body, the prevote and the precommit. Its own prevote completes the certificate, so one record can hold both votes.

| 150 validators, 3,000 tx/s, three seeds | p99 |
|---|---|
| Four fsyncs | 2.60, 2.60, 2.55 s |
| Three (chosen) | 2.38, 2.39, 2.28 s |

The first version counted the prevote in a callback before the fsync, and was safe only while counting sent nothing. Now `PredictLock` returns the certificate without that signature, and the signer completes its own copy. Every message of 36 simulated schedules is unchanged. Counting the prevote only after its broadcast changed 12 of them, all with collectors, which send a bundle at once when it completes a certificate.

One fleet run then had a p99 of 2.47 s. Syncing the body beside the record would remove another. It was not built: a restart could then find a prevote without its body, and a disk that is short of operations gains nothing from it.

## A proposer that withholds its block

With two such proposers among seven, 6 of 40 seeds had a p99 over 10 s. There were four causes.

1. The next proposer took the withheld block for a large, slow one, and proposed 1,227 of 17,000 waiting payments. Flow control no longer does that; 5 seeds then failed.
2. The rankings of two rounds are independent, so the same proposer often got round 1 too. It now ranks last there.
3. The scenario runs the capabilities of release 3. With those of release 5 it was worse: round 1 had to fit before the end of the budget, and after a proposal it never did. Every faulty turn ended in an empty block. Round 1 now gets 800 ms whenever the 5 s bound leaves room. The six seeds fell from between 7.1 and 15.1 s to between 3.5 and 9.0 s. If round 1 fails too, the empty block can now come later than 4 s.
4. Protocol version 3 suspends nobody, and three faulty turns in a row take 10 s by their timers alone.

Changes 2 and 3 need complaints on every connected validator. With complaints, 11 of 40 seeds exceeded 10 s before change 3, and 1 after it. The unchanged scenario still fails on 5 of 40, and the four that we traced show the last cause. Timing out sooner when no shard has arrived would pass it, but one shard defeats that, and a saturated link looks the same.

## Disputes in a bare quorum

With one of four validators down, neither side of a dispute had over a third of the power. No exclusion outlasted its height, and a payment that failed behind a disputed transfer was removed with it each time. It waited over 20 s on 7 of 40 seeds.

| Option | Seeds that fail |
|---|---|
| Exclude whatever one validator names | Not built: one faulty validator could censor anything |
| Exclude while the online quorum needs both sides, and no offline validator has returned | 1 of 40 |
| Also end a round once timeouts leave its proposal no quorum (chosen) | 0 of 40 |

Faulty validators gain nothing from either rule, because they could stop that quorum anyway. The first version counted a validator without an offer to propose as offline. An audit showed that one slightly wrong clock then let a faulty validator end every round.

The second rule began as one for disputes only. The general one also cut a gap of 6.1 s to 3.3 s, in which nine validators had timed out on a slow proposer while the rest waited.

## Mixed releases

The simulator gives today's code the capabilities of an earlier release, so it compares the protocols and not the binaries. The table has the slowest receipt of six seeds, with 40 validators at 10,000 tx/s.

| Releases | Pause | Kill | Partition | Slow members |
|---|---|---|---|---|
| 3, 4, 4 | 4.87 s | 2.77 s | 4.83 s | 5.27 s |
| 3, 4, 5 at first | 5.12 s | 2.78 s | 5.09 s | |
| 3, 4, 5 | 4.86 s | 2.82 s | 4.89 s | 5.32 s |

Release 5 complained where release 4 timed out, which added a message delay to a round that the others ended anyway. It now times out directly while over a third of the power lacks complaints. No seed's slowest receipt is more than 0.06 s worse. The p99 of the worst seed is still higher: 4.18 against 3.87 s at the pause.

On the fleet, one run of each mix had the same slowest receipt at the pause, 4.2 s, but the worst second's p99 was 4.1 s with release 5 and 3.1 s without. The cause is unknown. The partition failed a round only in the run with release 5, whose proposer was cut off in its turn, and gave 5.9 s. The earlier cutoff is off in such a mix, and all 101 connected validators timed out within 0.16 s, so neither explains it.

## Wasted turns

A proposer that imitates a partition was forgiven once in five turns. Its window now grows from 4 turns to 16 and 64, and resets after 256 good ones, so it wastes at most one turn in 65 in the long run. A fixed window of 64 would instead report a correct validator for any two incidents within three hours, at 150 validators.

At 55,000 tx/s the fleet suspended four correct proposers, which sent heartbeats and an outline but lacked the CPU time for the proposal. A first failure is therefore no longer reported once the last block took over 100 ms to execute. That gives a faulty proposer one more turn under load, and has not run on the fleet. Clients that saturate only one proposer can still get it suspended.
