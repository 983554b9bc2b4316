# Review of the speed work for forks and data loss

Release 5 changed most of the code on which agreement and durability depend: state format 3,
early execution, vector signatures and hashing, compressed segments, and version 5's rules. Each
had tests of its own. A model that wrote none of it read the changes and tested their combinations.

## One proposer could stop every validator

7769b2e moved the check for repeated transaction IDs behind the execution, to overlap the two. A
block that repeats a `Propose` then opened two proposals with one ID and wrote one state key twice.
The store's error outranked that of the check. It is no `ErrInvalidBlock`, so the pipeline treats it
as fatal. The existing test repeated only transfers, which execute twice without an error.

| Option | Result |
|---|---|
| Keep the overlap, and rank the check's error first | Not built: a block that is about to be rejected would still be executed and staged |
| Check the IDs before the execution | Chosen. It adds one pass of a hash set to the serial path, whose time was not measured |

`TestRepeatedProposalIsAnInvalidBlock` failed before the change. `ExecuteAhead` may still execute
repeated IDs. It stages no system state and discards its errors.

## Experiments that found no defect

| Experiment | Size |
|---|---|
| `TestRandomBlocksMatchPlainExecution`: parts, wrong guesses, times beside expiries, signers, rotations, reports, burns, an activation, power losses | 300 seeds of 80 blocks, and 16 with the race detector |
| That generator's version 4 blocks, executed by release 4's code | 3,042 blocks of 264,220 transactions, equal hashes |
| `TestStagedPartsInterleaveWithCheckpoints`: parts, restored values, small caches, background checkpoints, the format change, a power loss at each height | 600 seeds of 30 blocks, and 40 with the race detector |
| Its disks in format 2 after a power loss, verified by release 4's code | 40 disks, equal roots, no leaked page |
| The signature and hash tests with `purego`, `GODEBUG=cpu.all=off` and `GOARCH=386` | All pass |
| The fuzzers of signatures, hashes and packed lists | About 10,000, 64,000 and 233,000 inputs |

The flags `-chain-seeds` and `-interleaving-seeds` repeat the long runs. The limb bounds, the
kernels' memory accesses, their preemption, backups, restores and snapshots between releases were
only read. No arm64 processor was available.

## Wrong guesses

- The transfer marker of format 3 could begin a delta of format 2. That needs an offset of 4,080, and leaves end at 4,000.
- Activation compares the system state with its parent by pointer, so parts could change the result. A part copies that state only where the whole block does.
- Parts could hide created money by cancelling each other. A part with a violation is discarded.

## Changed tests

| Change | Judgment |
|---|---|
| The determinism test allows one more `crypto/rand.Read` | Sound. It allows exactly one use in one file, and release 4 also drew random weights |
| Signature tests moved to `zip215` | Stricter. The cases remain, and run on each implementation |
| The migration test compares the exported file | Stricter. It checks every byte instead of one column |
| Six of seven retargeted mutations | Still detected |
| `any_failure_lowers_capacity` | It survived, because an abandoned outline no longer counts as a failed block. An added proposer that withholds its block detects it: p99 25.5 s against 8.0 s |
| `first_sender_fills_block` | It survives, because a flood of 40,000 no longer delays anybody. At 50,000 it gives a p99 of 2.80 s, but the product's 1.705 s also exceeds the limit of 1.7 s. At 100,000, release 4 fails too. The test is unchanged, and `TestFloodOfMoreThanABlockDisplacesNoPayment` now detects the mutation |
