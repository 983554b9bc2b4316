# Releases built from pinned commits

## Problem

Releases 1 to 3 were three builds of one tree, selected by build tags. A change to shared code changed all three alike, so no comparison between them could fail. The product exists for the opposite case: code that has changed for weeks must agree with its predecessors.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Build tags only | None | Kept as the fallback without git history. |
| Commit the binaries, or copies of the source | Tens of megabytes for each pin, or the tree three times | Not tried. |
| `git archive` of a commit, with its hash in `-ldflags` | The printed hash is a claim of the script, and the old source needs a variable for it | Not tried. |
| `git clone --shared` of a commit | 15 s for all four binaries on 8 cores with a warm build cache | Chosen. The go command records the commit that it built, and `-trimpath` shares compiled packages between the checkouts. |

The first pins were `5b1d24a` and `73a500f`. Between them the state store gained batched direct I/O. Pinning has a price: an end-to-end test that starts on release 1 no longer sees a fix in the working tree until the pin moves.

## Can the guards fail?

`scripts/check_guards.sh` applies one incompatible change at a time. Every guard but one failed as it should at the first attempt. The exception was the differential fuzzer.

It mutates the transactions of the frozen and generated chains, 1,500 blocks for each process start, and needs no signing because the vector runner checks no signatures. Its 36,000 blocks reached all 11 result codes and six rejection codes, and half of them were valid. I took that as evidence of strength. It then missed both changes written to test it.

| Change to the tree | Frozen vectors | Random mutation | Detected after adding |
|---|---|---|---|
| A reference may not end in 0x7F | missed | missed | A sweep of six boundary values through every payload byte |
| A burn of the whole balance fails | missed | missed | A series of the amounts 2^127 down to 1, which empties any balance exactly without knowing the state |

Both additions were made with the answer known, so I tried six more changes:

| Change to the tree | Frozen vectors | Differential tests |
|---|---|---|
| The asset ID is truncated to 16 bits | missed | detected |
| The signal counter is compared as signed | missed | detected |
| A repeated approval no longer enacts | detected | missed |
| An asset code may contain a space | missed | missed, then detected |
| The largest activation delay is 2^40 instead of 2^32 | missed | missed, then detected |
| The largest block interval is 9,999 ms instead of 10,000 | missed | missed |

The sweep had used one proposal, and so one kind of action. It now uses each successful payload size, which detects two more. The last change is still missed: nothing steers a mutation to an arbitrary constant. Three of six is the only unbiased figure, so these guards do not replace a review of changes under `protocol/` and `internal/ledger/rules/`.

The real releases never disagreed, including in a 60 s run of 284 seeds (426,000 blocks).

## Mixed cluster

With four validators, three outvote one that cannot read a message or its own signing record. The guard therefore has three, so each certificate needs every release. One validator goes through all six ordered pairs of releases on one disk.

## Stored data

A cluster test writes its disks seconds before it reads them, and follows the pins when they move. The fixtures do not move: 67, 75 and 84 kB, written by the release binaries. They are opened in the test process, because a node would compare their block times with its clock. Their transactions expire after 3 s, so that the index reaches the disk. A sealed segment needs 4,096 records and was left out for size.

## What version 4 showed

Version 4 was written after the first pinning. The node, the API and the wire needed no change, and its first rollout through releases 2 and 3 passed. It exposed two weaknesses of the structure:

- `DescribeKey` was an optional interface. An instruction that embeds its predecessor lost it without a compile error, and divergence reports would have shown raw keys. It is now a method of `Instruction`.
- All versions shared one scenario, which could grow but not change a result. A version can now replace a part by name from its own file.

The checker's model and the simulator do not know version 4. The rollout under the checker therefore uses transfers whose results did not change, and a second cluster test checks the changed ones through receipts.

## Pins that had defects

| Releases 1 and 2 | Defect | What ran on them |
|---|---|---|
| 5b1d24a, 73a500f | Two wiped nodes could complete each other's restart handshake (fixed in a387988) | The first roll-out of version 4, whose source these commits do not contain |
| 9f9014f, 477e5bf | A new key that loaded a snapshot was fenced on joining (eb59a1b); a lost status could block an upgrade (92c0bdb) | The 20-minute fleet audit |
| eb59a1b, 3a8b981 | A validator that had just restarted could propose a nearly empty block, and lost block requests could stall catch-up (33cf023) | |
| eb59a1b, 33cf023 | Release 1 keeps those two defects. They cost time only, and an upgrade restarts into later releases | The first measurements of the main job with pinned releases |
| ec638b0, f6bfa20 | In release 1, one sender can take all of a proposer's credit, and a transaction can wait many blocks under overload. Both cost time only | The current pins |

The first four pairs were pinned too early. The throughput and cold-state targets then needed a new segment format and a new page format, and the simulator found three safety defects in the restart handshake and in confirmations after a rollback. Nothing had been published, so we moved both pins and wrote the stored data again instead of carrying two formats. Data directories of those earlier commits do not open.

Each move brought the pins closer to the working tree. Releases 1 and 2 differ in credit, forwarding under a backlog and block growth. After release 2, the node's code was rearranged and its directory lock was fixed. Both contain version 4's source, unlinked. The earlier pairs are therefore the stronger evidence that different code agrees on the wire.
## A link-time limit replaces the build tags

By release 4 the tags had spread to 78 files, with stubs and init-time registries, only so that a tree without `.git` could imitate earlier releases. Those imitations never proved compatibility, because they shared all other code with the working tree. Release 5 deletes the tags. Without `.git`, one linker flag limits the protocol versions and the peer capabilities instead. The loss is that such a binary still contains later commands and decoders.

Pinning release 4 also showed that many process tests named "4" where they meant the working tree. About half failed; the others would have passed while running only pinned binaries. They now use `latestRelease`, `previousRelease` and `oldestRelease`.
