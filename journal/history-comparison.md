# Every node compares its chain with its peers

## Problem

Only a snapshot compared peers. Replay accepted the first valid chain that it was given, and a running node never looked at a certificate for a height that it had committed. So when three of four validators were restored from old disks, they committed a second chain and kept answering clients beside the fourth.

## Options

The alternatives were rejected by reasoning, not built.

| Option | Assessment |
|---|---|
| Download each block from several peers | Multiplies the traffic, and ends with the replay. One header already covers all earlier blocks. |
| A block hash in every status | Statuses are sent on connection and on change, so a fork between connected nodes is missed. |
| Ask one peer at a time for its header at the highest common height (chosen) | One header a second, 7 KB at 150 validators, and ten a second during a replay. An equal hash needs no signature check. |

A node can verify a differing header only if both chains agree on its validator set. Replayed blocks are therefore compared one set at a time. Transitions are never pruned, so a peer without old blocks can still refute a retired quorum.

## Who may stop a node

The first idea was to stop on any valid conflicting certificate. Then the leaked keys of a set that retired years ago, and one faulty peer, could stop the whole running network. A retired quorum now counts only against blocks that this process replayed, until a minute after the replay. Any other block needs signers with more than a third of the current power, who could halt the network anyway.

The certificates of an abandoned fork stay valid and could stop the network again after its recovery. Headers up to the configured checkpoint are therefore not compared.

## Can the fork be prevented?

Yes, if one node with the later blocks answers before the restored validators commit. They download its blocks, find their own signatures in them and fence themselves. `TestOneReachablePeerKeepsARestoredQuorumFromForking` starts them one at a time.

Not in general. To the restored quorum, an absent up-to-date node looks like a crashed one after a power loss, when a block is promised within 5 s. A longer wait would only move the race. Prevention needs a counter that no restore rolls back, such as a signing record in a hardware module.

## Limits

- A node that restarts after replaying a retired quorum's history trusts those blocks, as does one that meets no correct peer during the replay. That needs a checkpoint.
- If the signers of a fork leave the set on one side before the sides meet, only the other side may stop.

## Why that side cannot stop

Let set S certify height h, and let it later be replaced, so that its signers hold at most a third of the current power. Compare two runs at a correct node of that chain:

1. S forked at h, and a correct peer from the other side sends its header of h.
2. There was no fork. The keys of S leaked after its retirement, and one faulty peer uses them to compute the other side of run 1 and to send the same bytes.

The node receives the same messages in both runs, so it acts the same in both. In run 2 the faulty power is below a third, so the network must keep committing, and the node must not stop. It therefore cannot stop in run 1. Counting the peers that present the other block does not help: up to a third of the power may be faulty, and if more than a third is on the other chain, this one has no quorum and commits nothing anyway. The node logs the header as rejected. `TestForkStopsTheSideThatHasReplacedItsSigners` stays expected to fail.
