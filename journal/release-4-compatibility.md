# Proving release 4 against release 3

## Problem

Release 4 is the first whose code differs much from its predecessors. The fixtures held one crashed validator: no sealed segment, backup, token, fault report or client file. No test ran an old SDK. And pinning release 3 silently turned every test that meant "the tree" by that number into a test of old binaries.

## A fixture of a whole network

| Option | Verdict |
|---|---|
| Write the files in each test run with the pinned binary | It needs `.git`, and sealing a segment takes 4,096 blocks, about 45 s at the shortest interval. |
| Call release 3's packages, with a small segment size | Not tried. The files would be smaller, but not written by the binary that operators run. |
| Drive the binary with a shell script, and store the result | Chosen. It takes about a minute. The sealed segment is 0.6 MB compressed, about nine tenths of the fixture. |

A correct node never writes evidence, a divergence or a conflict by itself. The writer therefore connects with the key that holds the quorum, votes twice, certifies a wrong result, and certifies two blocks at one height.

The first version killed the payment batch as soon as its journal named the new rows. Nothing had been sent by then, so any reader would have paid them once. The stored batch was killed after the rows were sent and before their receipts were stored, which is the state in which a wrong reader pays twice.

The fixture holds the release's own JSON reports, and the tree may only add fields to them. Two kinds of file need more than a start, because a node tolerates misreading them. Peer addresses are ignored if they do not decode, and a renamed JSON field decodes as zero. Both are checked in the test process.

Release 4 read every file correctly at the first attempt.

## Tests that had stopped testing the tree

The mixed cluster, two activation tests, the readiness test and the restart of `devnet up` ran no node of the tree. The documented walkthrough ran it only as a follower. Moving them to releases 3 and 4 found one defect: the upgrade runbook failed on its own idle example network. Release 4's `upgrade check` requires a transaction, and the walkthrough had run release 2's.

One wrong guess: I expected a validator to vote at once after restoring a backup that it had just written. A restore marks the signing record as stale unless the record is beyond the backup, as in release 3. With three validators that are all needed, the chain then halts. The test first avoided that by letting three blocks pass. That hid a defect, so a restore now compares the last certificate with the record, and the wait is gone.

## Old clients

Release 3's payments manual, Go SDK and TypeScript SDK work unchanged while blocks contain version 4 payments. A statement with such a payment fails with `this release cannot read operation kind 1 of protocol version 4`. The old client labels that `unavailable`, which release 4 cannot change. Omitting the entry would have made the statement wrong.

## Keeping the check of the guards alive

Its cases are `sed` scripts, and it ran only on demand. The state format case had stopped matching when that format became version 2, and one more stopped within a day of work on release 4. Eight cases need a second architecture, `buf`, the release binaries or a cluster. CI therefore applies and compiles all 20 but runs only the other 12, in about a minute on a busy machine. A slow case can still go stale in its expected message, so the full check is a step of cutting a release.
