# Two data planes in one replica

## Problem

[Lanes](lanes.md) won against the segment stream as a prototype. Whole nodes had to use them from protocol version 6, keep segments for earlier versions, and change from one to the other at an activation without a failed round. `Replica` called about 40 methods of four components of the segment path.

## The interface

`dissemination.DataPlane` is all that `Replica` knows of either. `selectPlane` reads `Config.HasLanes` of the height's rules, and nothing else tells them apart. The `Assembler` keeps proposals, outlines and the pull of a certified body, and a `FollowerLink` the followers' transactions.

- The plan had one `Advance`. The interface has four steps instead, because the order of effects within a replica's `Advance` had to stay as it was.
- A payload is a list of parts that `wire.Contents` names, so the event loop concatenates nothing.
- `HasLanes` is not in the rules digest, because it affects no block.

After the extraction, 13 of 16 random schedules had the same checksum of all messages and their times. I compared the trace of one of the other three. It first differs where a follower becomes a validator: its first batch leaves 13 ms later, because the two roles no longer share a timer.

## The switch

The plan let the lanes start when a proposal announces version 6, and kept segments from forwarding for the first lane height. Neither is built. Early lane messages wait in the replica's deferred queue, and at the commit the lanes take every pending transaction from the mempool. The cost is one flush that segments sent in vain. `TestSwitchToLanesFailsNoRoundAndDelaysNoPayment` requires no failed round and a p99 below 1.7 s within 3 s of the switch.

The prototype let a restarted process own no lane for up to 20 s. After a restart of all validators, no payment would have settled for that long. A lane's ID therefore has a nonce of its process.

## Admission and followers

The mempool stays the front. It wakes an idle replica at the first admission, where polling would have cost 40 calls of `Advance` a second.

A follower sees no batches. It limits admission once what was pending 3 s ago has not committed, so it reacts about 2.5 s later than a validator. It sends a transaction again after two seconds instead of two heights, because with 100 ms blocks a correct lane needs about five.

## Overloaded processors

`TestGoodputStaysNearTheCapacityUnderCPUOverload` makes each transaction 60 times as costly, so that 16 simulated validators have the capacity for about 650 of the 1,000 tx/s offered. Each row adds to the previous one, on seeds 0 to 9. *Accepted* is the p99 from a payment's last admission.

| Change | tx/s | Longest gap, s | Bytes | Accepted, s |
|---|---|---|---|---|
| Lanes as first integrated, seed 1 | Almost none | 23.9 | | |
| The block limit learns from every execution | 483 to 659 | 2.2 to 5.1 | 268 to 336 | |
| Sparse flushes, no second copy of what waits in a moving lane, and larger windows | 487 to 688 | 2.1 to 5.1 | 239 to 297 | 11 to 17 |
| Overload does not extend the allowance for faults, with the earlier windows | 497 to 728 | 2.1 to 5.1 | 197 to 251 | 6 to 15 |

- **The first design measured only committed blocks.** Once a block was too slow, only empty ones committed, so nothing lowered the limit, and the proposals grew from 994 to 11,891 transactions.
- **Sparse flushes.** At 1,000 tx/s a batch of 25 ms held six transfers, and headers and packets were a quarter of the bytes. Only the last flushes before a cutoff affect latency, so below 6,000 tx/s origins flush every 100 ms until the last 100 ms.
- **A failed round is weak evidence.** When lost prevotes failed every other height, halving the limit took it to 500 units on one seed, with 7,783 refusals and 2.8 executions for each transfer. A single failure now limits only the later rounds of its height, and that seed has no refusal and 1.5 executions.

## Whole nodes

[Performance](send-queue.md#runs-of-real-processes) has the runs of 25 processes at 10,000 tx/s. The limit for their round trips is a p99 of 1.28 s, and links of 100 and 50 Mbit/s came within 0.11 and 0.16 s of it. Under 1% loss, half of the validators had the payload 34 ms after the proposal instead of 4, and the rest of the delay came from votes.

As first integrated, lanes collapsed under overload on real links, which neither simulation had shown. 15 processes at 50 Mbit/s committed 7,300 of 45,000 tx/s, with four failed rounds and an accepted p99 of 27 s. [Lanes](lanes.md) has the causes and the repair.

A step from nothing to 3,000 tx/s at one distant origin was refused 1,620 times in the simulator. Its credit needs several round trips to grow, and the rate of the last second lagged. For the first 2 s of a backlog, the limit now follows the rate of the last 300 ms.

## 150 machines

The reference fleet ran `c0ae0a76` once, with AVX-512. At 50,000 tx/s the p99 was 2.33 s, although a validator used only 0.96 of its two cores. That step has two halves: each of the first ten seconds after it had a p99 of 1.9 to 2.6 s, and each of the last eight 1.4 to 1.5 s. All five regions saw the same, so no single owner was the cause.

In the slow half, two proposals left 540 and 780 ms after their cutoffs instead of about 100, and the median validator computed for 1.0 to 1.2 s a height instead of 0.75. That fits a second execution of the whole block. On that build, one transaction that an origin had sent to two lanes discarded the early execution; `6643d335` ended that. With it, seven processes on a busy machine excluded transactions from 28 of 30 blocks, and every proposer still kept its prefix. The fleet's logs do not show exclusions, so this cause is inferred. Syncs also took two to three times as long in that half, which I have not explained.

The remaining 100 ms are the last signature checks, the running part of the early execution, the remainder and the hashes of the header. I did not measure them apart on the fleet.

Ten processes on one machine of 32 cores without AVX-512 then ran both builds alternately, with the fleet's round trips and `--steps 30000:6s,60000:10s,120000:10s`. Other tenants took much CPU time from the first run of `c0ae0a76`. The other runs had no slow half, so they neither confirm nor refute the cause.

| | `c0ae0a76` | `e13eba9e` |
|---|---|---|
| p99 at 60,000 tx/s, s | 4.28 with refusals; 1.56; 1.57 | 1.48; 1.54; 1.49 |
| Median time from the cutoff to the proposal, ms | 167; 128; 133 | 118; 119; 106 |
| Goodput at 120,000 offered | 46,400; 76,900; 81,900 | 76,900; 83,600; 91,100 |
| Accepted p99 in those first 10 s of overload, s | 3.5; 4.4; 4.1 | 3.9; 4.9; **5.5** |

The later build admits more in the first 2 s of a backlog, which may explain the last row.

## What remains

`go test ./internal/testnet/sim -lanes` runs the scenarios of earlier versions on lanes. Apart from those that inspect segments, these failed:

- `TestSlowQuorumKeepsItsThroughput`, which adds 800 ms to every round trip: half of 3,000 tx/s was refused. I first blamed the pacing, wrongly. An origin's credit was what 300 ms had echoed, so on a longer path it shrank with every round trip. The credit, the permitted wait and the window now grow with the round trip, and 40 seeds refuse 3 to 18%. Validators still take such paths for queueing. Subtracting half of the round trip to the owner changed nothing.
- `TestBacklogOfAnOutageSettlesWithoutRefusals`: lanes refuse payments after 3 s of an outage, where segments queue 20 s of them.
- Two scenarios of a needed validator on a link of 1 Mbit/s or less missed their limits on two of four seeds, and stay at version 5. Owners pace by the median relay, and so ignore that validator.

Other weak points:

- Under processor overload, the windows of standbys, proposers and the previous term add up to several blocks, and a block takes equally from each lane. The longest lane then waits over 10 s on seeds that begin with two failed rounds. One window for all lanes, or taking the oldest batches first, should end that.
- A failed round's execution is discarded. The next proposer could begin with the same ranges, and validators could keep that execution as a prefix.
- A session that is replaced loses its queued forwards until the origin's echo timeout.
