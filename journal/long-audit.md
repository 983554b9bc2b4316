# The 20-minute audit of release 5

## Problem

The [first audit](release-5-audit.md) lists the promises and how each is checked. Its runs had no power loss, change of the validator set, snapshot, divergence or sustained overload. Since `6cd9a7a`, collectors, range execution, branch patches, a new flow controller and a shared fsync for two votes were added too. A model that had written none of them read those changes, and ran all the missing faults together.

The runs found no violation of safety, and one gap of 5.04 s that violates promise 4. Reading found two defects, which are fixed.

## Findings

**One faulty validator could stop all payments (`1e20725`).** Two new rules apply when the online quorum needs a validator: its timeout ends a round, and its dispute excludes a transaction. Both took an offer to propose as the sign of being online. A correct validator whose clock is 5 to 10 s off withdraws its offer, but still votes. With one such validator among four, a faulty one sent its timeouts a height early, and a payment was still pending after 30 simulated seconds. A recent vote now counts too; the p99 is then 1.2 to 1.4 s on four seeds.

**An old state could count as current in a set of over 200 (`ce4747a`).** A relayed proposal intent counted as its sender's prevote, and was acknowledged as one. The prevote can follow the intent, after a pause of any length. A faulty collector could then deliver acknowledgements that predate it. Only the wrong acknowledgement was reproduced, in a unit test, and not the stale read.

## What held

- **One fsync for two votes.** The predicted lock is the one that the machine takes, and a recorded precommit that is never sent only restricts the signer.
- **Ranges.** A range ends at a transition and at a checkpoint. Every certificate is compared with the signing record before any block is written, and receipts wait for the last state root.
- **Branch patches.** A patch drops a child that equals the stored one, which would be wrong if a child could return to an earlier value. It cannot, because deltas only grow and a rewritten leaf gets another page.
- **`TransitionChain`** keeps the checks of the three implementations that it replaced. The snapshot client gains the check of block times.

## Method

[experiments/audit](../experiments/audit/README.md) has the programs and the command for 150 validators. Each run lasts 1,206 s and has:

| Ingredient | Evidence that it took effect |
|---|---|
| Unequal power; releases 3, 4 and 5 at once; two activations | Validators that missed an activation reported `unsupported_version`, and caught up after their upgrade. |
| Ten Byzantine builds with 7.5 to 9% of the power | Evidence of conflicting votes named the two builds that sign twice, and nobody else. |
| Formats of versions 4 and 5 from the start | They were refused until their activation. |
| Two defective builds, under version 4 and again under version 5 | Each reported the height of the trigger, signed no later block, refused reads, stayed stopped across a kill and a correct binary, and returned after a repair. |
| Six changes of the validator set | In the first run they followed the first and the second block of version 5. Others lowered the readiness in the last block before an activation, and postponed it. |
| Wiped and restored disks | Nine snapshots were loaded, one of them across a kill. One such state was compared with the model, entry by entry. |
| An exact quorum for 95 s, with 300 ms per fsync on one member and half a core for another | Every certificate of that period has all its members. |
| Three bursts of 15,000 tx/s for 30 s, the last on that quorum | About 400,000 submissions were refused as `overloaded`. |
| Four power losses of every machine | Unsynced log lines were lost on every validator. In the first run, one came directly after the first block of version 5, and left 26 states in format 2 and four in format 3. |

The reference fleet was not available. The runs had 30 validators and 15 operators on six machines in five regions, five of them with 2 cores and one with 4. They had one million accounts and 1,000 tx/s between the bursts.

The product's checker could not follow a change of the set through the API, and judged liveness by the powers of genesis. `42a7108` repairs both. The scripts now verify every certificate by the specification, and compare raw reads and receipts with those blocks. They reported a fork, a lost receipt, an inactive format and a vote after a divergence that were edited into a record.

## Runs

| Commit | Seed | Submissions | Blocks | Raw reads answered | Longest gap with a quorum | Oldest second block that a read lacked |
|---|---|---|---|---|---|---|
| `ef5672f` | 1799439660 | 2,466,512 | 1,095 | 53,428 | 4.4 s | 2.3 s |
| `a809bf5` | 1799441060 | 2,468,250 | 1,035 | 53,468 | 4.7 s | 2.8 s |
| `30f49a0` | 1799442480 | 2,468,157 | 1,053 | 54,007 | **5.04 s** | 2.5 s |
| `386fde6` | 1799443915 | 1,394,121 | 408 | 22,818 | 4.8 s | 2.6 s |

The last run was compressed to 483 s, with bursts of 20,000 tx/s for 16 s and two power losses. Only it includes `22383a0`, `8320196`, `9c5009e`, `85c2733` and `cfa97f5`.

Every submission was answered. The scripts found no violation. The checker found the injected divergences, triggers and conflicting votes, and the gap of the third run.

Three rehearsals ran the scenario 2.5 times as fast on 22 validators. In two of them, wiped and Byzantine validators together exceeded a third of the power. One halted and was abandoned (seed 1799438020), and the other had gaps of 8 s. The scenario now wipes validators with little power.

## Open findings

- **Promise 4 was violated once, by a gap of 5.04 s after height 561 of the third run.** A burst had just saturated the machines under version 4, with 15 of the 20 correct validators on release 4. Rounds 0 and 1 timed out, and the leaderless round began 4.2 to 4.6 s after the last block. Release 5 alone has little margin too: 4.9 s on the overloaded exact quorum of that run.
- **Receipts are slow under overload.** On the exact quorum, the p99 of the burst was 52 s in the first run and 105 s in the last. Under version 3, the backlog of a burst lasted for 55 s after it.
- **Payments resume later than blocks after a power loss.** In the first run, cold and saturated proposers failed up to three of the first four heights, and two correct ones were then suspended. That run precedes `3dc4c4c`. Under version 4, up to three others were suspended in it, and five in the third run, which follows that commit.
- **A set of over 200 shares one connection among its lanes.** A large reply can then delay a vote behind it. This was read, not measured.
- **A removed validator does not catch up after a restart**, because no peer admits its key.

## Changed tests

No changed test was found to be weaker, so none was restored. Changes of tests after `30f49a0` were not reviewed.

| Change | Judgment |
|---|---|
| `c2c2921` gives the TypeScript follower a statement index | The test now expects `paid` and a conflict instead of `consumed`, which needs the index. Another case still covers `consumed`. |
| `c13d3c1`, `1e15675` and `1cd12bb` change expected times, heights and flushes | They follow intended changes. The subscription script still tests both sides of the new lag of 8, and the old flush pattern is kept at a lower rate. |
| `4852500` and `e88152f` charge no simulated CPU time for transactions that a block lacks | Sound: a real node executes none. |
| `07e4910` keeps a planned power loss from hitting the next process | Sound: the fault would outlast its schedule. |
| `32fddcb` deletes the test of the bare-quorum special case | That code is gone. A script and a closed-loop test cover slow voters, and two weakened fixtures are restored. `84f7d77` only adds a value. |
| The health test no longer computes whether a node is cut off | That logic and its test moved to package `peers`. |
| A forged transition gets a plausible block time | Needed: the new check of times would reject it before the conflict. |

## Omissions

No run had 150 validators, 10 million accounts, collectors, a follower other than a removed validator, a new key, a wrong clock, pruning, or a snapshot that skips blocks. Equivocators send both votes to everyone; only the simulator splits the recipients. The machines lost power one after another, within several seconds. The TypeScript client, payment files and limited tokens were read but not run, and the AVX2 kernels were not read.
