# History retention

## Problem

Release 3 kept every block by default. At 265 bytes a transfer and 3,000 transfers a second, the 420 GB that the recommended volume has beside the state last six days, on all validators at once. The only remedy, `retained_blocks`, deleted blocks without asking whether anyone else held them. It did not even work on a full disk: the node rewrites its signing record at start, failed there, and never reached the pruning loop.

The fix had three constraints. Release 3 rejects an unknown key in `config.toml`, so no new setting could be written. Followers connect only to their seeds. And a node believes no single peer.

## How a validator learns that a block is archived

The figures are calculated for 150 validators, 3 archives and one 1 GiB segment every 22 minutes.

| Option | Cost | Verdict |
|---|---|---|
| Archives announce a height | None | A claim. An archive whose disk has failed keeps making it. |
| Every validator admits every archive | 450 configuration entries in 60 organizations, and 150 senders of each block for each archive | Homes of release 3 would fill their disks until each was edited. |
| A list of archives in the replicated state | A protocol version | Useless before activation, and still a claim. |
| The archive hashes the whole segment with a nonce | 120 MB/s of reads and SHA-256 at each archive | Too close to what a large disk delivers. Segments also start at different heights on each node. |
| The archive sends sampled blocks | 2 GB a segment through each relaying validator | Takes bandwidth from votes. |
| The archive hashes 16 sampled blocks with a nonce; validators relay | 1.5 MB/s at each archive, and 300 bytes a proof | Chosen. |

Uniform samples were our first choice. They miss a lost file that overlaps 5% of the validator's segment with probability 44%, so the samples now include both ends and one height from each fourteenth. That finds every loss at an end or of a seventh of the range, but almost always misses one damaged block. Three other things cover that case: there are two archives, each scrubs itself, and one that knows of damage does not answer. No sampling proves that an archive stores a block rather than fetching it from a validator on demand, so the guarantee is against one lying operator and not two.

Relaying also solved attribution. The validator set already names operators, so a validator speaks only for its own, and only for a follower whose descriptor names the same one. Without the second check, one archive with seeds at two operators counted twice.

The first plan let ordinary followers prune without proofs, because validators keep the guarantee. That is wrong in a network whose validators all set `retained_blocks`: a default follower of release 3 is then the only copy. Followers use the same proofs.

No setting was needed for archives. The manual of release 3 already described one as `allow_snapshots = false` without `retained_blocks`.

## Budget and reserve

Fractions of the volume's size fail on a shared volume: a test network on a workstation with 5% free would refuse payments. Both figures follow the log's size plus the free space instead.

The statement index first had a limit of its own, 1 GiB of free space. On a 100 MiB volume it indexed nothing, and on a large one it could take nearly all of the reserve. It now leaves half of the reserve. Leaving all of it would end statements whenever payments pause.

Refusing payments only at the node that is low does not protect its reserve. Clients fail over to the validator with the largest disk, whose blocks fill all the others. Pausing for any one low validator would let one faulty validator stop payments. So every node pauses once more than a third of the power reports low space, which is the last moment at which a quorum is sure to remain. A report outlasts its session, because the first validators to run out may be gone by then.

A threshold alone was not enough. On volumes of 7 MB, clients kept retrying through a pause of 19 s. Two seconds after it ended, their payments had used the whole reserve of 0.9 MB, and a validator stopped. Each measurement now also grants an allowance of bytes, the node's share of what remains above half the reserve. On the recommended volume it is 300 MB a second and never binds.

## A full disk

Pruning before the signer opens would have fixed `retained_blocks` alone. The default retention needs peers before it may delete anything. The phase that loads snapshots already had a network and no replica, so it now opens without writing, prunes, and waits for space. A running node that meets `ENOSPC` enters the same phase instead of exiting. At first the phase ended after one pruned segment, which the node filled again within a second of catching up. It now ends when pruning does.

## Archives that lack the first blocks

Release 4 counted an archive only if it held a node's oldest segment. In a network that had pruned by `retained_blocks` before it had archives, none ever could: a backfill needs the five minutes before each segment for its index, so it stops above the oldest block of its peers. Pruning never started, and a new archive waited for ever for block 1.

| Option | Result |
|---|---|
| Delete the segments below the archives | They may be the last copy. |
| Prune from the middle of the log | The format allows a gap only after a new segment's header has declared it, which needs a write. A full disk must be able to prune. |
| Move them out of the log, and keep the files (chosen) | A rename, through the code that `archive_directory` already uses. They are no longer served. |

Because moved blocks cannot be backfilled, a node must not mistake a slow archive for one that has stopped. A fixed timeout is either too short for a slow link or too long for a node whose payments are paused, so it is a quarter of the time until the volume is full.
