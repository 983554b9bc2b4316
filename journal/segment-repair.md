# Segment repair and backfill

## Problem

Release 3 answered one flipped bit in the newest segment by renaming the whole block log and loading a snapshot. Damage in an older segment stayed forever. A deleted transition file went unnoticed while clients failed to verify balances. Nothing could fetch blocks below the earliest height, so a node that had skipped or pruned any could never become an archive.

## Options

| Option | Verdict |
|---|---|
| Overwrite the damaged record in place | A peer's certificate for the same block has other signers and another length, and index runs are keyed by a secret seed. Only transactions and results could be patched. |
| Copy the segment file from a peer | Segments start at different heights on each node, and no certificate covers index runs. A false run would turn a paid transfer into "expired, never executed". |
| Keep repaired records in a sidecar file | Release 3 would not see them, and every read would have two paths. |
| Truncate at the damage and catch up | Drops up to 1 GiB of intact blocks, leaves the state ahead of the log, and does nothing for old segments. |
| Write the segment again from intact and fetched records, and rename it | Chosen. It costs one segment of local I/O for one fetched block, and changes no format. |

Backfill is the same operation without an old file.

## What made it hard

A segment stores the index of the IDs that expired during it, and those come from blocks up to five minutes earlier. A rewrite therefore reads the results of that window first, which is 5% more data for a segment of 1,024 blocks (calculated). For the same reason a backfill cannot simply put segments in front of the log: the first existing ones lack the IDs of the blocks that were missing. It starts by rewriting them.

Ascending backfill needs no window, but it would have to rename the snapshot's segment, change its header and publish all new segments in one step. Descending, each rename leaves a valid log, and each segment is useful at once.

A reader with the offsets of the old file could find a page with a valid checksum in the new one and report an ID as absent. Reads therefore repeat if any file was replaced meanwhile, also when they succeed.

The backfill position was first a field of the log. The model test failed in its first case, because a snapshot after a backfill left the position stale. It is now part of the log's view, which a snapshot replaces.

A run of 600 cases refuted a second assumption, that no answer relies on the index before a snapshot's gap. A repair there skipped the IDs of a damaged preceding segment. Once the snapshot's own segment was detached, the gap was gone and a committed ID was not found. Only the latest gap is now skipped without evidence from a segment header.

## When every node is damaged

The first version served nothing while it repaired the blocks that a start reads. With one flipped bit in a different block on each of four validators, all four waited for each other, although every block had three intact copies. A recovering node now sends the records that it can read. It still refuses surveys, because an offer would make peers of every release ask it for a snapshot.

That version also gave up a segment once any peer had answered without the block, even a peer that merely lagged. It now requires a peer that has reached the end of the local log.

## Scrub

A saved position would be one more file that can be damaged. Each pass starts at a random position instead. The state is read one chunk per view, because a view that is held for a whole pass, 4.4 days at 400 GB, could double the page file. It first read through the node's cache, and so never noticed a flipped bit in a state that fits there. It now bypasses the cache.
