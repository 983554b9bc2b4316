# Signing record

## Problem

The record is synced before each vote, at least twice per height on the path to a receipt. Two failures leave an unreadable write, and they need opposite responses:

- **A torn write.** The signature was never released, so the previous record is right. Recovery must be unattended. If it needed a fence, one power loss on a third of the validators could stop the network until operators override it.
- **A completed write, damaged later.** The signature was released. Resuming from the previous record permits a conflicting vote and forgets the lock.

## Options

`BenchmarkRecordWrite` writes 7,000 bytes, the size of a lock at 150 validators. The figures are the median and range of three runs of 300 writes, in elapsed time, on a shared ext4 disk under heavy load. They support the ranking and little more.

| Option | Syncs | ms per write | Torn write | Later damage |
|---|---|---|---|---|
| Temporary file, rename, directory sync | 2 | 5.2 (3.2 to 6.0) | recovers | detected |
| The same value to both slots in turn | 2 | 2.1 (1.6 to 3.8) | recovers | repaired |
| Alternating slots, one checksum each | 1 | not built | ambiguous | ambiguous |
| **Alternating slots, a checksum and sequence number per sector** | 1 | 1.7 (0.5 to 2.0) | recovers | detected |

The third option was the first plan. It fails because a bad checksum looks the same in both cases, so it either reverts silently or fences after ordinary power losses.

With a sequence number in every sector, an interrupted write leaves evidence: an intact sector of an earlier write. Damage does not produce such a sector. So the signer falls back only when it sees one, and otherwise reports corruption and waits for a fence. Writing both slots would repair the damage, but it pays a second sync on every vote to spare one validator a few fenced heights after a rare media error.

## Cases that the first design missed

These were found by reasoning through the fault model. `fault_test.go` exercises them.

1. A write that stops inside the last sector leaves no older sector. The last sector therefore carries no payload: a write that reaches it has stored the whole value.
2. Two torn writes in a row would use the same sequence number, and their sectors could combine into a value that nobody wrote. The file is now replaced atomically at every start and after every failed write.
3. A process killed between the write and the sync leaves a record that the next process reads from the page cache. Signing that ballot again writes nothing, so the signature would leave with no durable record. Replacing the file at start closes this too. Block bodies and the last record of the block log are written again at start for the same reason.

## Limits

A disk that acknowledges a sync and later returns the old sectors is an old disk, and only the restart handshake can detect it. A power loss that garbles every remaining old sector of the slot, with the new value incomplete, is reported as corruption, which is the safe side.

## Block bodies

Bodies reach 28 MB, so they have their own files and their own mutex, and a vote never waits for that mutex. A new file per block would need a second sync, for the directory. The files of committed heights are overwritten instead.
