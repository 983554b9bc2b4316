# The rules of overlapping heights, checked before any code

## Problem

Heights are serial, so 150 validators in five regions commit at most four blocks a second. The plan for version 6 lets a validator that has precommitted block B at height h sign the proposal and prevote of round 0 at h+1 for a child of B. That breaks two assumptions of the signer, the fence and the restore detectors: ballots are signed in ballot order, and a ballot proves that its parent committed. A standby node that shares the signer arrives in the same release. None of this had code yet, and "today" below means that time; [early-ballots](early-ballots.md) has the signer that followed.

## The models

One model of two full heights with a standby would not finish, so the argument has parts. Each assumes only what another one checks.

| Model | Shows | States |
|---|---|---|
| `takeover.pml` | A signer with two nodes, crashes, restores and fences signs like one correct validator at both heights. | 416,000 |
| `overlap_parent.pml` | Such validators commit one block at h, and no child of another block. | 9.6 million |
| `overlap_child.pml` | Given one block at h, they commit one child of it. | 8.4 million |
| `progress.pml -DOVERLAP`, `-DORPHAN` | Both heights still commit by the leaderless round. | 840,000; 450,000 |
| `fence.pml`, `restore.pml`, with `-DOVERLAP` | A detected restore signs no ballot again, early or not. | 24 million; 87 million |

## The rules that passed

Each has a mutant in `model/check.sh` that fails without it.

| Rule | Mutant | Failure |
|---|---|---|
| Nothing but the early ballots is signed at h+1 before h commits. | `PRECOMMIT_BEFORE_COMMIT` | A child of a losing block gets a precommit certificate, and so receipts. |
| A prevote certificate never counts as proof of its parent. | `COMMIT_PARENT_OF_PREVOTED_BLOCK` | That parent can still lose. |
| An early ballot keeps the lock of h. | `EARLY_BALLOT_CLEARS_LOCK` | Two blocks commit at h. Today's signer clears it. |
| Later rounds of h may follow an early ballot. | `EARLY_BALLOT_BLOCKS_ROUNDS` | Deadlock. Today's signer refuses them. |
| A speculative execution is invalid once another parent commits. | `KEEP_ORPHAN_VALID` | The orphan commits. |
| The early ballot becomes the record's first ballot at h+1, even if its parent lost. | `DROP_EARLY_BALLOT_AT_COMMIT`, `DROP_EARLY_BALLOT_OF_ORPHAN` | A correct validator prevotes twice in round 0. |
| An early voter keeps and serves the block's header until h+1 commits, even if its parent lost. | `DELETE_ORPHAN_AT_COMMIT` | A certificate does not name its parent, so nobody can tell that it is void. The leaderless round endorses the orphan and fails. |
| A handshake reply ignores early ballots. | `REPLY_COUNTS_EARLY_BALLOT` | It names an uncommitted height, for which restarted validators would wait forever. |
| A fence at F also forbids the proposal and prevote of round 0 at F+1. | `EARLY_MARGIN=0` | A forgotten early prevote is signed again. |
| At most two heights overlap. | `OVERLAP_THREE_HEIGHTS` | A forgotten prevote lies above the fence. |
| A restored signer accepts only the fence of a handshake that began after the restore. | `ACCEPT_EARLIER_FENCE` | A late or repeated request clears the stale flag with too low a fence. |
| The mark holds the last step of both heights. | `MARK_HOLDS_HIGHEST_BALLOT`, `MARK_IGNORES_EARLY_BALLOT` | A restore goes undetected. |
| The signer itself checks the lock. | `NODE_CHECKS_LOCK` with `NODE_IMAGE` or `SIGNER_BACKUP` | A prevote ignores the lock. |

## Where the models changed the plan

**The fence stays at H+2.** The plan moved it to H+3. But a validator can have signed only the early ballots there, so it suffices to treat round 0 of H+3 as already prevoted. The validator precommits at H+3, one height sooner. The stored fence also keeps its meaning: a reply is the fence minus one, and with two kinds of fence in one field, records of release 5 and 6 would need different replies. The threshold for `duplicate_key` moves in the same way: a proposal or prevote of round 0 at H+3 is a forgotten ballot, and anything later is another process.

**The highest ballot no longer identifies a record.** A backup taken after the early prevote covers the highest ballot, yet lacks any lock that a later round of h added. The mark and the name of the step file therefore need both heights. For the same reason, a peer must return the last vote of each of the two highest heights in its handshake reply. The model has only the mark; that reply follows by the same argument.

**Epochs do not make a shared signer safe.** The plan has the node apply the lock that its grant returned. That passes with crashes, pauses and lost replies (378,000 states), if the grant is atomic. It fails in two cases. An image of a running node includes its epoch and an old lock. And a signer restored from a backup that lacks only a grant issues that epoch again. If a prevote's request names the round of its block's certificate, the signer can check the lock itself. Then ballots need no epoch at all, and epochs only choose which node is active. A fence does need a token: the signer draws a nonce when it opens a stale record, the node reads it before it sends a new `Hello`, and the request returns it. Today's `Guard` keeps its earlier replies, and the queue repeats a request unchanged, which is safe only while the signer ends with the node's process.

## Rules that no model checks

A review compared the models with the code. Each of these places relies on something that the models assume.

| Today | Needed |
|---|---|
| `Guard.HandleHello` answers from the node's head and its copy of the signer's state. | A node that shares a signer may lag behind the one that votes, and is then the mutant `REPLY_IGNORES_BALLOTS` with a lost log. It must read the signer's state after the `Hello` has arrived. The same holds for the answers that prove freshness. |
| `Table.RecordVote` takes any ballot as proof that its sender committed the parent, and `advanceVoting` waits while a third of the power claims a later height. | An early ballot has the same bytes as an ordinary one. So a proposal or prevote of round 0 proves only the height before its parent. Otherwise a restarted validator that h needs waits for h. |
| `Record.Covers`, `Guard.forgottenBallot`, `getForgottenCommitHeight` and `RecordSkippedCertificates` look at the highest ballot or its height. | An early ballot covers no ballot of h, and proves only block h-1. After an override, both heights need their required timeout. |
| `Queue.AddEntry` and `Signer.Execute` accept one height. A ballot replaces the waiting one of its type, and a commit drops all. | An early prevote must replace no prevote of h. One that waits must outlast the commit, or the machine of h+1 must not count it as cast. |
| `Machine.DiscardBlock` drops a lock on a block of an abandoned chain. | A signer that checks the lock needs a request that does the same, with the block's header as proof. |
| The winning block of h decides whether h+1 has another version. | An early voter cannot rule that out. Its ballot of the earlier version still occupies the step. |

## Wrong guesses

- `restore.pml` first allowed prevotes only up to height 3, which the lowest fence already forbids. No restored validator ever prevoted again, so that case could not fail. It now reaches height 4, and `OVERLAP_THREE_HEIGHTS` fails only with that bound.
- `takeover.pml` first ended at a detected restore and left the rest to `fence.pml`, in which the process restarts with its disk. Neither had a request that outlives the restore.
- In `progress.pml -DOVERLAP` no rule reads the early ballot, so that case shows no more than the model without it. It is only the control of its mutant.
- The mutants of the first two rules pass with the three rounds of `locking.pml`, so the parent needs four. Four rounds with the timeouts and restarts of `asynchrony.pml` were at 7 GB after seven minutes. Letting a validator enter any later round and use any certificate adds executions, and needs 9.6 million states.
- We expected that a validator must endorse again when it discards a certificate in a leaderless round. That mutant passed, because the model's timers wait for the header. Real timers do not, so the simulator must cover a late header.

## Not modeled

The freshness proof, the body store, catch-up, unequal power and early proposals, which count toward no certificate. Transitions are not overlapped, so one validator set votes at both heights.
