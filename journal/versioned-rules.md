# How protocol versions share code

## Problem

Three releases must compute the same bytes, a release must contain no code of a later version, and an old release must still execute the block that confirms a version it has never seen. The options below were compared by reasoning; only the chosen one was built.

| Option | For | Against |
|---|---|---|
| `if version >= 2` in one executor | Least code. | Release 1 contains version 2, and each new version edits frozen code. |
| A full copy of the executor per version | Old versions cannot change by accident. | Every optimization and fix is made three times. |
| One engine and a `Definition` per version (chosen) | A version is its difference: version 2 is one table row and one function. | The engine is shared, so a change to it can alter old versions. The [vectors](rules-digest.md) guard that. |

`TestNewVersionNeedsOnlyItsDefinition` adds a version 4 with a new field and result code through the exported API alone. A version that needs a new field in `System` would still have to extend the engine.

## Decisions inside the rules

- **A transaction names the version that introduced its format, not the active one.** Otherwise each activation would invalidate the mempool. The number is the first two bytes, so an old release refuses a new format without parsing it.
- **Cumulative debits wrap.** A checked sum would let a large holder lock their own account with two transfers to themselves. A saturating sum would make one transaction's effect depend on earlier ones.
- **Netting is exact.** With checked 128-bit gross sums, the result of a settlement would depend on the order of its legs. A carry counter per account avoids that, and a property test compares it with unbounded integers.
- **The effects digest hashes only nonzero word differences.** Hashing values, or even their lengths, would mark every later transaction on an account as disputed after one divergent transaction, because the first write extends a 16-byte balance to 32 bytes.
- **The latest validator set signals and approves.** The set of the current height would let a removed validator vote once more, and would tally readiness for a set that never runs the new version.
- **Key rotation discards the old key's signal and approvals.** A key is often rotated because it leaked. The cost: a rotation at the edge of the threshold cancels a schedule and restarts its delay.
- **Proposals are limited per proposer.** One validator could fill a global limit and block its own removal.
- **A proposal that fails at enactment closes.** Left open with a quorum, it could be enacted weeks later by any one approver.

## Known limit

The certificate of a confirming block proves readiness only for that height's set. If governance replaces a third of the power in the same block with validators on an old release, the network waits until they upgrade.
