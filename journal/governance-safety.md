# Governance and activation that cannot halt or undo by accident

## Two parameter proposals

A proposal held all parameters, so the later of two open proposals silently reverted the earlier.

| Option | Verdict |
|---|---|
| Rewrite open proposals when a parameter changes | No new format, and old clients gain too. But approvals would cover actions that their signers never saw, and a proposal that names a value which another has just set loses its intent. |
| An action with a parameter number and a value | Needs a table of numbers and a second type for the network's name. |
| The same structure, with zero for "unchanged" (chosen) | No parameter may be zero or empty, so the encoding already has room. |

The numerator and denominator of the readiness threshold change together: two proposals that each changed one would enact a fraction that nobody approved. Proposals in the old format stay valid and can be open across the activation, so version 4 closes them when any parameter changes. Before version 4, the commands allow one open parameter proposal at a time.

## A validator set without a live quorum

Adding an offline validator was signed, enacted and halted the network, after a warning that was printed with the receipt.

| Option | Verdict |
|---|---|
| Validators withhold their vote from the enacting block | A joining node is connected to one or two validators, so the others would call every new key offline, and each attempt would fail a round. |
| The new key signs the proposal | Shows that it was online days before the last approval. |
| Every `propose` and `approve` checks the new set against its node's peers (chosen) | Each approver checks, so the last one does. It then waits for the new set's first block. |

I assumed that a validator knows its followers' heights. It knew only the height at which they connected, because a follower announced commits only to other followers, and the first test refused a synchronized node. Followers now announce to all peers. Those on earlier releases count while they are connected.

A node can still fail between the last approval and the second block after it. The command then reports the halt instead of success.

## Confirming an upgrade

The proposer summed the ready power of the current set and compared it with the total of the next. After a change that lowered the total, a set that was two thirds ready passed a threshold of five sixths, and had no quorum under the new rules. Voters checked only their own readiness, so one faulty proposer could skip the test.

Each set is now compared with its own total. Voters check three sets: those of the confirming height, the next, and the one that the block itself may enact. A voter counts connected validators and the proposer only those that also vote steadily. With the same test on both sides, a validator that restarts at the threshold would fail a round; with a weaker one for voters, the proposer postpones first.
