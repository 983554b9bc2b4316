# Auditing the promises of release 5

## Problem

Release 5 changed most of the code on which the promises rest: round changes, routing, the proof of freshness, flow control, catch-up, client failover and refusals, restore detection, the state format, and execution on an uncommitted parent. A model that had written none of it read the changes since `a13df7e`, tried to break them, and checked what clients recorded while processes failed. It found no wrong answer, and one way for a single validator to stop all payments.

## What was checked

| Promise | Source | Evidence |
|---|---|---|
| Each commit has a quorum for its block | [Promise 1](../docs/promises.md) | Checker |
| A height has one block, and no validator signs twice | Promise 1 | Checker; script for the blocks |
| An acknowledged transaction survives; the same bytes get the same receipt | Promise 2, [API](../docs/api.md#errors) | Checker, script |
| Block streams have no gap, and a client's reads never go back | Promise 3 | Checker |
| A balance is right, and lacks at most one block older than 5 s | [Current state](../docs/promises.md#current-state) | Script, on reads without the SDK |
| A quorum commits within 5 s | Promise 4 | Checker; the script lists the gaps between receipts |
| An inactive format is refused, and results never diverge | Promise 5 | Checker, script |
| A transaction with a final refusal never executes | [SDK](../docs/sdk.md#results-of-a-submission) | Checker, script |
| One payment succeeds per key, and none after its cancel | [Exactly once](../docs/exactly-once.md) | Checker, script |

The scripts in `experiments/audit` use no product code. `check_history.py` recomputes every result on its own ledger, and compares the reads of `probe_balances.py` with it. It reported a fork, a double payment, a false refusal, a wrong amount and a stale read that were edited into a record. Its first version also reported one reopened key in an unedited one, because it took a resubmitted cancel for a payment.

## One faulty validator could stop all payments

A validator pauses its offer to propose when it lags, and since release 5 also while its votes take over 100 ms to sync. The choice of a proposer ignored these pauses only if nobody offered. A faulty validator never pauses. With slow disks on all the others, it was therefore the only candidate in rounds 0 and 1 of every height. Suspension does not help, because it only lowers a rank.

With four simulated validators and 110 ms per fsync, payments were still pending after 30 s, whether the faulty one proposed empty blocks or abandoned its rounds. Blocks kept their 5 s bound. Random schedules never slow a disk, so the soak could not find it.

| Option | Verdict |
|---|---|
| Skip suspended candidates | Not built. A validator is accountable only when it ranks first, which is once in 150 heights on the fleet. |
| Pause only while enough others offer | Not built. Validators decide at the same time, and release 4 would still pause. |
| Honor pauses only if the remaining candidates hold over a third of the power (`7470226`) | Chosen. Such a set has a correct member. The two cases have a p99 of 2.4 and 2.7 s, and 1.6 to 9.2 s on eight other seeds. |

## What held

- **Complaints and heartbeats.** Two faulty validators of seven sent heartbeats without proposals, complained about every future round, withheld timeouts, proposed late or to half of the validators, or hid their offers. Every payment settled in 42 simulated combinations with versions 3 to 5 and with fast or slow disks, at a p99 of at most 8.0 s. Another 14 started the hosts above the simulator's target release. All of those ended with pending payments, probably because the simulator restarts such hosts; that was not confirmed.
- **Freshness.** An acknowledgement is dated by this process's first vote at the parent height, and heights at which an earlier process may have voted date nothing. Execution on an uncommitted parent casts no earlier vote, so this proof and the restart fence still hold.
- **Uncommitted parents.** A prefix is bound to its parent's hash, and a height keeps one execution per block hash. A discarded update invalidates what was staged on it.
- **Refusals.** Faster failover only adds copies, and a refusal is still withheld while any copy is unanswered. A watch's refusal is ignored.
- **Restores.** On the fleet, the logs show 42 stale signing records for 42 restores, although every validator was also killed and 14 were rolled back.

## Runs

`generate_scenario.py VALIDATORS OPERATORS SEED` writes 300 s with unequal power, releases 3, 4 and 5 at once, and both activations. It has a rollback after a kill, pauses, partitions, one-way cuts, restored and wiped disks, three losses of the quorum and a kill of all. Every trace used:

    --reference-share 0.1 --settlement-share 0.03 --overdraft-share 0.01 --new-account-share 0.01
    --resubmit-share 0.02 --keyed-share 0.2 --resign-share 0.03 --cancel-share 0.01

The local runs had 20,000 accounts and eight shared cores. Seeds 503 and 507 ran `short_faults.json` instead: 80 s of release 5 with 300 ms blocks, one slow proposer and a fault every few seconds.

| Commit | Seed | Validators | tx/s | Variation | Submissions | Answered reads |
|---|---|---|---|---|---|---|
| `2606f63` | 501 | 12 | 600 | | 180,351 | No probe |
| `2606f63` | 502 | 14 | 400 | Four faulty builds | 120,203 | 18,981 |
| `1da402d` | 503 | 6 | 4,000 | One validator with the race detector | 319,268 | 2,273 |
| `9e94988` | 504 | 16 | 700 | The rollback goes to release 3 | 210,228 | 21,650 |
| `b248517` | 505 | 16 | 700 | After the last fixes | 209,502 | 21,694 |
| `b248517` | 506 | 12 | 400 | The same, with two faulty builds | 120,104 | 16,439 |
| `27e6339` | 507 | 6 | 4,000 | | 319,627 | 2,299 |
| `b346422` | 1799430860; scenario 501 | 150, on the fleet | 3,000 | 60 operators, 10 million accounts | 900,334 | No probe |

Neither the checker nor the script found a violation, and every submission was answered. No read lacked two blocks that were older than 3.0 s. A soak of 438 schedules from seed 7000 at `1da402d` had no violation either.

On the fleet, the five client machines agreed on all 278 blocks with receipts. With a quorum, the longest gap between blocks was 2.4 s, and nobody was suspended. The slowest receipt took 10.3 s, and nothing was refused as `overloaded` or `unavailable`.

| Loss of the quorum | Gap between blocks | First block after the fault ended |
|---|---|---|
| 45% of the power partitioned | 7.7 s | 0.6 s |
| 45% paused | 8.7 s | 0.9 s |
| All killed | 6.6 s | 3.4 s after the launch |

## Changed fault tests

| Change | Judgment |
|---|---|
| The test of an inactive proposal replaced release 2 by release 5 | Weaker. `98a4240` runs all five. |
| The simulator's liveness check waits until the online hosts can obtain the last block | Sound, but it is an exception to promise 4, which is now documented. |
| A planned power loss and overlapping message delays end with their faults | Sound. The bound must not run while a fault lasts. |
| The test of full volumes accepts either exit code of `upgrade check` | The command now fails on low space by design. The code must match the message, and another test requires the failure. |
| Flow control's scripts `outage.txt` and `bare_quorum.txt` are deleted | They pinned rules of the replaced controller. The simulated backlog of an outage is unchanged, and passes on six seeds. |
| The rolling upgrade lasts 36 s instead of 24 s; other tests name later releases | Equally strict: 12 s for each release. |
| Plans draw one more value, so fixed seeds give other schedules | Unavoidable. Six mutations of liveness, freshness and restore detection are still caught. |

## Open findings

- **A dispute can delay undisputed payments.** `TestSubsetOmitsOverdraftThatADisputedTransferCaused` leaves one pending for over 20 s on 7 of the seeds 0 to 39, such as 14. Release 4 does so on 4. It needs a defect on 40% of the power and a correct validator offline. The probable cause is that the payment fails behind the disputed ones, so every subset omits it.
- **One limit holds only on most seeds.** With two of seven proposers withholding their blocks under version 3, the p99 exceeds the test's 10 s on two of eight other seeds, with 10.2 and 13.3 s.
- **Release 4 still suspends correct proposers.** With seed 501, its reports alone suspended one during a partition, as documented.

## Omissions

No run had a power loss, a change of the validator set, a follower, a snapshot, a divergence, a wrong clock, sustained overload or a format of version 5. The TypeScript client, payment IDs, payment files, tokens and the API's limits were not exercised. The fleet had no faulty build, and there the script saw each machine's history alone, so it replayed no balances. The fleet run precedes `fabdcf9`, whose discarding of updates was only read. The audit's load does not reach the conditions under which [other runs](slow-validator.md) exceeded the 5 s bound.
