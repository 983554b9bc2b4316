# Snapshots are leased views, loaded by a separate phase of the process

## Problem

Replay does about 30 blocks/s, so a month of absence costs a day, and pruned blocks cannot be replayed at all. A diverged or corrupt state needs the same transfer. The state can be 400 GB, and the serving validators must keep voting.

## Where the receiver runs

| Option | Consequence |
|---|---|
| A mode of the replica | Every holder of the chain (admission, receipts, reads, the block server) must survive the replacement of the store, and the simulator must model it. |
| A command that the operator runs | Not unattended. |
| Close the node, run a synchronizer, open the node (chosen) | The path into and out of it is the ordinary restart, which is already tested. It costs two reconnections. The log showed 0.66 s from `loaded a snapshot` to `node started`. |

One file, `snapshot.json`, makes the phase durable. Every cause, from `nerova repair` to a bad page, is an error that ends the node and writes that file.

## Which state peers serve

Chunks from several peers fit together only under one root.

1. Retain a view every N heights. Every validator would always hold back page reuse, for an event that is rare.
2. Serve the latest state and heal afterwards. By arithmetic, not measured: 400 GB is about 200,000 chunks, and 6,000 uniform writes a second touch them in about half a minute, against 50 chunks a second of download. It never converges.
3. The receiver leases a height two blocks ahead at up to 16 peers (chosen). It costs nothing when nobody synchronizes, and 1.9 s at the start with 1 s blocks. If the network has halted, it leases the head instead.

The same arithmetic says that a newer root shares no whole chunk with a lost one. Two mistakes in the first version would have lost it; we found both by reading. Lease renewals shared a connection with up to 64 MB of queued chunks, so below about 20 MB/s they would time out and every source would seem gone. They now use the bulk lane. And any moment without a source abandoned the root; it is now kept if its sources have delivered anything. The test for that then showed the first chunk being fetched twice, because setting the same target again reset the list of missing subtrees.

## After the root is lost

Every source drops the root if all restart, or if the receiver is away for 5 minutes. The download then started again, although most leaves were unchanged: by arithmetic, an hour of 6,000 uniform writes a second changes 15% of the leaves of 400 GB.

| Option | Assessment |
|---|---|
| Leases that survive a restart | Covers one cause, and pins pages for a receiver that may never return. Not built. |
| Digests of key ranges, as in rsync | Saves bytes, but the receiver still hashes and writes every chunk, and its CPU is the limit. Not built. |
| The request lists the local leaves' hashes (chosen) | The receiver has them in its branches. It neither reads, hashes nor writes an equal leaf. |

Moving 2 million balances (98 MB) to a newer root, in memory, on a loaded machine, one run each. The bytes include the requests; the times are wall time and noisy.

| Changed balances | Whole chunks | With leaf hashes | Receiver's time | Sender's time |
|---|---|---|---|---|
| 300 | 96 MB | 3.6 MB | 850 to 36 ms | 184 to 275 ms |
| 5,000 | 98 MB | 17 MB | 3,238 to 195 ms | 138 to 307 ms |
| 100,000 | 98 MB | 96 MB | 513 to 669 ms | 103 to 274 ms |

The sender still reads the whole chunk, and now hashes it again, so its throttle counts the omitted leaves. A first download lists no leaves and is unchanged.

## Conflicting histories

The first idea was that the earliest transition wins, since it proves the retirement of the set that signed the other. That is wrong: a retired quorum can also sign a transition *before* the real one. Only a mere block by a retired set can be dismissed. Two transitions that exclude each other stop the node. Comparing one peer's list with another's is not enough either, because a set that returns (A, B, A) lets a peer omit two transitions and still verify, so the receiver checks the union.

A checkpoint is a height and a validator set hash, not a block hash. A block's header may be pruned everywhere; the transitions that determine a set never are.

## A repair must not leave a hole

The state arrives a few heights above the local log. Storing only results for those heights would make an archive node's history start there. Whole blocks can be stored without executing them, because their headers commit to their results, so short gaps are filled with whole blocks. That also lets an archive node be repaired at all.

## The restart fence

Replay notices an outdated signing record by finding the node's own signature in a certificate. The synchronizer does the same for each certificate that it stores, and marks the record stale if it skips any height that the record does not account for. Marking it always was simpler, but a network that waits for the repair of 40% of its power would then need an override. For the same reason an optional snapshot is chosen only while the network advances without the node.

We first missed that `nerova restore` skips certificates too. It now applies the same rule.

A node whose log was truncated or set aside could answer another node's handshake with a height below one that it had committed. The reply is now at least the parent of its last signed ballot, and a synchronizer does not answer. A node that has lost its record as well cannot know, and counts toward the faulty third until it has caught up.

## Speed

With 10 million accounts (499 MB), three servers and two shared cores at load averages of 24 to 33, three runs gave 47, 25 and 70 MB/s. The first two had 3,000 tx/s of load, the third 100. A profile of the third had 67% of the CPU time inside one mutex: 38% verifying and 29% storing. That is a ceiling near 140 MB/s on any number of cores, so verification now precedes the mutex. Two runs afterwards gave 39 and 75 MB/s: the noise hides any gain. Storing still hashes each leaf a second time.

The clients' p99 was 2.5 to 5 s in the four runs that recorded it. The receiver shared a disk and cores with the validators, so this does not show what serving costs on separate machines.

### The clients' p99 on one machine

Two later runs with 30 million accounts had a p99 of 4.6 s and infinite. Both began right after generating the directory, and a third on a reused one had 1.12 s. We suspected the serving. But the benchmark started the servers, the load and the snapshot together, so it now runs 15 s of load first:

| Directory | p99 in those 15 s | p99 during the snapshot | Download |
|---|---|---|---|
| Just generated | 1.56 s | 1.09 s | 117 MB/s |
| Just generated | 1.41 s | 1.09 s | 127 MB/s |
| Reused | 1.05 s | 1.07 s | 147 MB/s |

Serving costs the clients almost nothing. The slow seconds are the first five after the servers' first start, before any snapshot. The old figures did not recur with these builds. Their probable cause is the heap population that then stalled a starting node for 6 s ([crash-recovery-time.md](crash-recovery-time.md)); we did not rerun the old build to confirm it.

## Known limit

A peer that sends valid but tiny chunks, or leases every slot, slows a snapshot down but cannot corrupt it.

## When the network waits for the snapshot

If two of four validators lost their blocks and state, blocks resumed after 26.8 s, nearly all of it in timeouts. Each waited 10 s for a third history that could not exist, 4 s for a coming height that needed its own vote, and 3 s in every survey for the other one, which ignored queries. Shorter timeouts would weaken the comparison of histories in every other case. Instead a node without a state now refuses queries, the comparison ends once every validator of the last local set and of the offered set has answered, and a halted network is asked for its last height. The same test then took 2.7 s, in one run each. The last two changes gained nothing without the refusal, on which both depend: 26.9 s.

## Slow links

Release 4 closed a request after 3 s plus four times the peer's latency, dropped the late reply and asked again. On a link that needed longer for the first chunk, every retry queued behind the reply that it replaced, and the download never ended.

| Option | Result |
|---|---|
| A longer first timeout | Only moves the limit, and a stalled peer costs that long on every link. |
| Accept late replies, and repeat at the timeout | Completes, but asks every source for every chunk, which divides a slow link by up to 16. |
| Accept late replies, and repeat only to a peer whose own latency, open requests included, is under a quarter of the wait (chosen) | A slow local link makes all peers slow, so nothing is repeated after each source's first request. |

The same peer is asked again only after a minute in which no peer delivered anything. A source that misses a survey stays a source, because a saturated link delays offers too. `TestSnapshotOverSlowLinkRepeatsFewChunks` loads 10 MB at 50 KB/s.

That test first failed in 8 of 15 runs. Only a completed fetch counted as a delivery, so two redundant replies in a row made a busy link look idle, and every open request was repeated, which caused more redundant replies: up to 16 transfers for 8 chunks. The reply to a canceled request now counts once. That alone still failed 26 of 60 runs, because a canceled request understated its peer's latency and so attracted repetitions. With the late reply also updating the latency, 40 of 40 runs pass. Counting every message would let a faulty peer postpone the timeout forever.

That link has no sessions, and real ones still failed until the [request window](download-scheduler.md#the-request-window). We also found by reading that a source whose offer had timed out got no renewal in the next query, so a saturated link could let its lease expire. That may be why a snapshot that resumed after about 5 minutes found one source of three; we did not reproduce it.
