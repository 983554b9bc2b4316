# Two safe changes of the validator set halted the network

A model that tested the API had two proposals approved in one block. Each added an offline validator, and together they left 40 of 60 online. The quorum check applied only its own proposal, and ran before the passphrase prompt.

The check now runs after signing, and includes the open set changes that the signer, or over a third of the power, has approved. Two quorums share a correct validator, which refuses the second approval. Commands with one key file or signer program take a file lock. For a program it is on its directory, because a model that tested operations saw that a script which locks its own file would never run (`TestSignerProgramCanLockItself`). From five minutes before a scheduled upgrade, nodes of earlier releases do not count; that case was not run on real processes.

Including every open proposal was rejected, because one faulty or absent validator could then block all changes. The first version checked pairs, and larger combinations only greedily. Every subset is now checked in every order, so a ninth concurrent change has to wait. Building a `ValidatorSet` for each combination took over a minute in the test, because it validates every key, so the search uses plain lists. Commands of earlier builds remain unchecked: a rule in the ledger would need a new protocol version. The cost is that a second proposal can be refused until the first is withdrawn or its nodes are online.

A model that tested this fix halted a network with a proposal that set a current power: it changed nothing alone, and was skipped. Proposals are now selected by the kinds of their actions.

Tests: `TestProposalThatChangesNothingAloneIsChecked`, `TestEveryCombinationOfSetChangesIsChecked`, `TestValidatorDoesNotSupportSetChangesThatHaltTogether` and `TestEarlierReleaseDoesNotCountShortlyBeforeAnUpgrade`. The original case now ends in its set-up, where the second proposal is refused.

**One key on two machines.** We first argued that no command can cover this. Let two proposals each have one approval, and be safe alone but not together. A machine that approves the first cannot tell whether the second is being approved with its key elsewhere, or belongs to a faulty validator that never withdraws it: the committed state is the same. Refusing gives that validator a veto, also over its own removal. An order by age or ID does not help, because it can propose first and choose its ID. A check after the commit is too late, because the last approval enacts the proposal.

That argument assumed that a command only reads before it approves. It can also write. If another change of the set is open, `approve` now commits an announcement, reads the blocks before it, and counts each proposal that its validator has announced as approved. The chain orders two announcements, so the later command sees the earlier one. An announcement counts for 150 s, by when its approval has committed or expired. Only a validator's own keys can announce for it, so nobody gains a veto. `TestSimultaneousApprovalsOfOneKeyKeepAQuorum` runs two commands with copies of one key against real nodes; both succeeded before the fix.

| Option | Verdict |
|---|---|
| An idempotency key | Governance formats have none, and nodes refuse a cancel from an account without assets. |
| A marker proposal as a lock | A crash leaves it open for 30 days. |
| A time slot for each proposal, enforced by the expiry | An external signer may need longer than a slot. |
| Proposers omit an approval that leaves no live quorum | Only the approvers' nodes admit a new validator, so other proposers cannot judge it. Proposers of earlier builds would include it anyway. |

The cost, only while another change is open, is a second signature, one more block, and reading 150 s of blocks. A refused command's announcement also counts for 150 s.

The first version signed the approval before the announcement. A model that tested it with a signer that needed 65 s saw the approval expire during the second signature. The command now checks, commits the announcement, signs the approval, and checks again (`TestApprovalIsSignedAfterItsAnnouncementCommits`). Both signatures must fit in `--timeout`.

**What remains.** Commands of earlier builds do not announce (`TestUnannouncedApprovalsKeepAQuorum` is expected to fail). Nor does an approval whose check ran before the second proposal existed. That matters only if such approvals of over a third of the power stay in flight while the second is proposed and approved with the same keys (`TestApprovalsInFlightDuringAnotherProposalKeepAQuorum` is expected to fail).
