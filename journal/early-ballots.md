# Signing at two heights

## Problem

From protocol version 6, a validator may sign the proposal and prevote of round 0 at h+1 once it has precommitted their parent. [The models](overlap-model.md) gave the rules. The signer, its marks, the handshake and the body store all assumed that the highest ballot is the latest one, and that it proves the commit of its parent. Until that version is active, release 5.1 must still open every file.

## Design

| Question | Choice | Rejected |
|---|---|---|
| Where an early ballot is recorded | In a list of its own, until the first other ballot of its height. `GetLastBallot` never returns one, so each existing reader kept its meaning, and only those that need early ballots changed. | One list for both heights. Every reader that was overlooked would then have been unsafe. |
| How a request marks it | A field of its own, with the block's header. | A flag beside `Ballots`. A signer that does not know the flag would clear the lock. |
| Who checks the parent | The signer, against its lock. | Only the node, whose lock may be older than the record's. |
| The header of an orphan | In the record, so a grant gives it to a standby. | Only in the body store, which a standby does not share. |
| An early prevote that is cast again after the commit | The same signature, without a write. | Moving the record to h+1, which costs an fsync and proves nothing that the precommit will not. |
| The marks | The early type in four unused bits of the type's byte. | A longer mark. It is overwritten in place under one checksum, so two sizes need a truncation, and release 5.1 would read the longer one as torn. |
| The body store | It keeps the two highest heights of version 6. | A second call for early blocks. Recovery would need to know which call wrote a file. |
| Two votes in a handshake reply | One message of a new kind. | Two replies. The first can complete the quorum, and the validator would sign before the second. |
| Early ballots after a start | None up to H+3. | Separate rules for a fence, an override and a recorded early ballot. One rule costs a process three serial heights. |
| A waiting early ballot whose parent is no longer the lock | The queue drops it, like a lost message. | Sending it. The refusal would stop the node. |

A record is format 2 only while it holds an early header, and a mark has the new bits only after an early ballot. Neither can precede the activation.

## The readers of the highest ballot

| Reader | Needs | Change |
|---|---|---|
| Handshake reply, own power in a handshake or a freshness proof | The parent of the last precommit | None |
| Lost blocks at a start, the repair of the log, a snapshot's skipped certificates, `fence override` | A proven commit | None |
| A standby's readiness and locked body | The lock's height | None |
| `Covers` | Each height apart | An early ballot covers only itself. |
| Marks, the step file, imports, a standby's memory of the record | Both heights | A record must reach both steps. |
| `duplicate_key`, votes of an abandoned chain | The height at which the signer was voting | One less for a step that can be early |
| The required timeout after an override | Both heights | The last forgotten ballot of each |
| Resumption | The occupied steps | The early ballots, or an unsigned prevote after the fence |
| Unreadable body files | The highest height with a body | Includes early ballots |
| Prevotes that date the head | A height at which no earlier process voted | One higher |

Acknowledgements needed no new rule. They state that the sender's head was no higher than the prevote's parent, which an early prevote satisfies with a height to spare.

The audit found one older defect. A second prevote at a height replaced the time of the first, although a paused node of a pair may not have read the first signature yet. It could then date its head by an acknowledgement of a much older vote. Only the first time counts now.

## Evidence

- `takeover.pml` now has early proposals and requires the precommit, as the signer does: 416,000 states. All 83 cases of `model/check.sh` gave their expected result, in about 9 minutes with three at a time.
- Each of 18 rules has a mutation. Nine fail a scenario of the simulator. The other nine fail a test of their package: a correct node never asks for what the signer's own checks refuse, or another rule hides the loss.
- The signer and the body store crash at every file operation of a schedule with an orphan and a later round, with 20 ways to tear the writes.
- Five validators in five regions, on real TCP with 100 ms blocks and 3,000 tx/s, had a disk restored, a disk wiped, a standby promoted, a signer restored, and four of them killed at once. The checker found no violation among 138,124 payments, and one round failed. The end-to-end tests inject the same faults right after an early ballot.
- A separate review found no second signature for a step. It added an override between two heights and slow signers to the simulator (40 seeds each), and abandoned two overlapping heights on real processes. It found one defect: a disk error in a request with only early ballots panicked while the error was being described.

## Wrong guesses

- The lowest fence looked easy to reach. It needs a validator that alone commits H+1, precommits H+2 on the others' early prevotes, and is itself the proposer of H+3, so it has a directed scenario.
- We expected the fence to need the rule against early ballots after a start. But an early ballot at F+1 needs a precommit at F, which the fence forbids. That mutant passed the scenario, and only overrides and recorded early ballots need the rule.
- A successor that ignored a recorded early prevote passed the scenario of a takeover, because it prevoted the same block again.
- On loopback no height lasts until the next cutoff, so tests with real processes would have passed without one early ballot. They now delay the links, and read the record before each fault.

## The delegation

A second reading of the [delegation](pair-review.md#following-without-the-signer) found one defect: only the handshake checked its expiry, so a removed node could keep such a session without limit. The peer now closes it.

It needs no rule of version 6. A delegate gets no signature, and yields to any process with the key. It can send unsigned messages, such as a false handshake reply, which makes its validator count as faulty. But a compromised node can do the same over the ordinary sessions that it already holds, and no revocation on the ledger would end those. A rotation of the key ends both, and exists.
