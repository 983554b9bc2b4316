# A restored signing record detects itself

## Problem

The manual said that a fork needs more than two thirds of the power to restore old disks. It needs just over one third. On release 3 we stopped two of seven validators, copied the data of three others, paid, killed all, put the copies back, and started those three with the two that lagged. No peer could return a forgotten vote, all five completed their handshakes, and they settled a transfer on a second chain. Peers cannot solve this, because everyone who knows the later blocks is offline.

## Options

| Option | Detects | Why not alone |
|---|---|---|
| Fence at every start | Everything | A power loss on a third of the power would need an operator. |
| Distrust an old record by its age | Old backups | A long outage looks the same, and a recent backup does not. |
| The change time of a file | Also overwrites in place | `chown -R` would fence a validator. |
| A sidecar file that holds its own inode number and birth time | Copies to new files | `rsync` into the existing home skips the unchanged sidecar and replaces only the record. |
| A sidecar that holds the record's identity | That too | Release 3 replaces the record at each start, so a rollback would look like a restore. |
| The record holds its own identity, after the value in each slot (chosen) | Every copy to a new file | Misses images, renames and overwrites in place. |
| A high-water mark outside `data/` (chosen) | Every restore of `data/` alone | Misses a restore that includes it. |

A sidecar was our first plan. The padding of a slot is better: release 3 ignores it when it reads and drops it when it writes, so a rollback leaves an unbound record instead of a mismatch. The identity omits the device number, which a reboot can change.

## Restores that still passed

A second trial put back a backup of a running validator in eleven ways. Five looked intact.

| Restore | Cause | Change |
|---|---|---|
| `tar` over the home, on ext4 with 128-byte inodes | It has no birth times, and the new file reused the inode number. | The identity then holds the inode's generation. |
| A stop, then `rsync --inplace` of the home | The file was the same since the backup. | A clean stop moves the record to a new file, as a start already did. |
| `tar` of a home that release 3 wrote | The record has no identity. | Such a record is stale if its modification time precedes its birth time. |
| `cp -a` of `data/` during a rollback | The same, and release 3 does not raise the mark. | The same. |
| A kill, then `cp -r` over the home | The file was the same since the backup. | The step file, below. |

## A restore cannot take back a name

Release 4 accepted the last row, and it forked: three of seven validators restored in place and two that lagged settled a second payment from the same money. Whatever a file holds, a restore writes the old contents into it. Only names and identities are out of its reach.

| Option | Result |
|---|---|
| A new record file for each vote | Two more syncs in front of the vote. |
| Rename the record itself | Release 4 would not find it after a rollback. |
| A file named after the last vote, which holds its own identity | The first design. It cannot treat a missing file as evidence, since earlier releases write none. But `rsync` lists a directory before it copies it, and the name changes with every vote, so the backup of a large home can lack the file, and `--delete` then removes the only evidence. A home that release 4 moved would also carry a mismatching file. |
| An empty file named after the last vote, whose identity the record holds (chosen) | Copying over the home leaves the later name. Mirroring deletes the file that the record names, whether or not the backup has one. Release 4 writes zeros in that part of the slot, so after a rollback the file is ignored. There are no contents to tear. |

The rename follows the record's sync and precedes the signature's release, so a crash can only leave the name behind. `BenchmarkSign` went from a median of 153 µs to 182 µs in ten alternating runs on ext4 without a journal. The directory is synced with the mark, once a second. Five machines at 3,000 tx/s lost power 16 times, with their unsynced writes dropped, and none was fenced.

## The mark is not synced before a vote

A second sync would double the disk wait of each vote. The mark is written after the record is durable, so a crash can only leave it behind, which is harmless. A vote costs one more write of 49 bytes to the page cache, and a worker syncs it once a second. A torn mark counts as height 0, or a power loss on all validators could halt the network.

Two orders matter. The mark is never lowered to a stale record, or restoring the same image twice would erase the evidence. An override lowers the mark before the record, or a crash between the two would look like a restore.

Release 4 took a missing mark for a restore, because an image of the data volume on a new machine looks like that. So does every recreated container that keeps only `data/`: recreating two of four halted the network. Release 5 ignores a missing mark, and so misses that image. It also binds a record at the first start instead of at `init`, because operators prepare homes on one machine and copy them. The price is that such a copy, restored onto an empty disk much later, passes until the validator meets its own signature in a certificate.

## Detection alone was not enough

A stale record still answered handshakes if it held any vote. Restored validators could then give each other a fence below their forgotten votes: `fence.pml` finds that in 351,263 states. They are now silent until fenced. The price is that a third of restored power shows `starting` instead of `fenced`; it needed an override either way.

We expected `restore.pml` to find the same defect, and it did not. Its handshake is one step, so the second validator already sees the fence of the first. With four restored validators it exceeded 34 million states, so it has three.

The simulator checks each reply against its sender's true votes. Of its 50 fixed seeds, 2 fail without the file identity, 1 without the mark, and 2 if stale records reply.

## Moving a home

A command that just declares a copy intact would be run on backups too. So the source must take part: `move begin` marks it stale and prints a digest of its votes, and `move finish` accepts only a record with that digest. The digest is stored nowhere, so no backup holds it.

That first code finished every copy, the source included, so two processes could hold an unfenced record. Copies cannot know of each other, so the source has to name one. A host name and path repeat in containers, and a random value in a file is copied with it. `move prepare` therefore creates an empty file in the copy and prints a digest of its identity, which the code covers. `move finish` deletes the file. The price is a third command. A block-level image taken between `prepare` and `finish` keeps the identity, and remains undetected.

## When all validators restore their blocks

With their records kept, each replies with a height that nobody stores, and no handshake completes. That is right, because those blocks were acknowledged. Only the status was wrong. Continuing automatically would undo payments, so abandoning them is an explicit command that names the height. It must also delete the saved bodies: the body store ignores heights below its highest one, so the new votes would have had no durable block.
