# Two removed validators kept each other from catching up

**Found by** a model that read the code. Another then showed it on real processes.

**Symptom.** Governance removed two validators that were cut off. Afterwards they reached each other, and one validator that had pruned their next block. Both stayed at their old height for 90 s, until one was stopped.

**Cause.** Each counted the other as confirming its head, so the peer that was ahead was [no majority](isolated-validator-never-snapshots.md).

**Fix.** A node that is not current asks for the transitions while a peer claims to have pruned its next block. A certified transition above its log proves that it is behind, and the usual rule then selects a snapshot. Both validators of the original case now catch up.

A member of the certified set also requires that the height of a quorum of that set is rising. At first it did not, and a model that tested it halted the network, because two needed validators were fenced after their snapshots. Then members never loaded one, and a model that tested the core found three that stayed behind after two key rotations, with every link up. A third of the power was not enough either: a model that tested it halted the network, because one peer's replay raised that height (`TestReplayOfOneThirdRaisesNoQuorumHeight`).

Ignoring stalled validators was rejected. During a loss of the quorum, one false height would then make all remaining validators wait for a snapshot that no node offers.

**Cost.** One query of every peer each 10 s in that state.

**What remains.** Without that evidence, members wait for a node that has their next block. A snapshot would fence them, and a fenced validator cannot end a halt. One peer's rising height is not enough, because one false claim would then fence them.

**Test.** `TestValidatorsThatWereRemovedTogetherLoadASnapshot` and `TestValidatorsThatMissedATransitionTogetherLoadASnapshotWhileBlocksCommit` fail without the fix. An earlier test had two members of a stalled network, and passed only through the snapshot that halts it. Its scenario and assertion are now the expected failure in `TestNeededValidatorsThatMissedATransitionTogetherCatchUp`, which then requires that blocks resume once a node with every block starts. A replay from the seed's `unarchived/` would satisfy it, but [an empty node asks for no pruned block](unarchived-blocks-not-served.md).

**No wrong answer.** We suspected that such a pair also serves its old state as current. Two removed validators that had held 80% of the power answered none of 3,525 reads while they reached only each other: running on, restarted, restored from backups, restored from file copies, or with empty data directories.
