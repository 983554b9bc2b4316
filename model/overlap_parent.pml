/*
 * Overlapping heights, seen from the parent height h. Version 6 is to add these rules:
 *
 *	P1  After precommitting a block at h, a validator may sign the proposal and the
 *	    prevote of round 0 of h+1 for a child of that block. These are its early ballots.
 *	P2  It signs nothing else at h+1 until it has committed h, and then votes only
 *	    for children of the committed block.
 *	P3  Early ballots neither clear the lock of h nor end its rounds.
 *
 * Height h must keep agreement, and no child of a losing block may get a precommit
 * certificate. Each block has one child here; overlap_child.pml has the rounds of h+1.
 *
 * Two validators can precommit one block that then loses only if there are four rounds. To
 * keep those tractable, a validator here may enter any later round and use any certificate
 * that exists. That includes every execution of asynchrony.pml, with its timeouts and restarts.
 */

#ifndef ROUND_COUNT
#define ROUND_COUNT 4
#endif
#if ROUND_COUNT > 4
#error "runValidator lists options for at most 4 rounds"
#endif

#include "machine.pml"
#include "symmetry.pml"

/* The values of earlyPhase. */
#define HAS_PREVOTED_CHILD 0
#define HAS_PRECOMMITTED_CHILD 1

#define HAS_VOTED(index, parent, phase) (validators[index].earlyBallot == (parent) + 1 && validators[index].earlyPhase >= (phase))
#define IS_CHILD_CERTIFIED(parent, phase) \
	(faultyPower + HAS_VOTED(0, parent, phase) + HAS_VOTED(1, parent, phase) + HAS_VOTED(2, parent, phase) >= QUORUM)
#define OWN_PARENT (self.earlyBallot - 1)

#ifdef PRECOMMIT_BEFORE_COMMIT
#define IS_PARENT_COMMITTED true
#else
#define IS_PARENT_COMMITTED (isDecided && decidedBlock == OWN_PARENT)
#endif
/* The mutant keeps the inference of earlier versions, that a prevote certificate proves a committed parent. */
#ifdef COMMIT_PARENT_OF_PREVOTED_BLOCK
#define PROOF_OF_PARENT HAS_PREVOTED_CHILD
#else
#define PROOF_OF_PARENT HAS_PRECOMMITTED_CHILD
#endif
#define HAS_CERTIFIED_ORPHAN (isDecided && IS_CHILD_CERTIFIED(1 - decidedBlock, PROOF_OF_PARENT))

#define IS_CERTIFIED(round, block) (round < ROUND_COUNT && HAS_QUORUM(prevotes, BALLOT(round, block)))
#define UNLOCKS(round, block) (round > ROUND_OF(self.lock) && IS_CERTIFIED(round, block))
/* R1 to R3 */
#define VOTE_OPTIONS(block) \
	:: d_step { \
		STEP < PREVOTE && (self.lock == 0 || BLOCK_OF(self.lock) == block || UNLOCKS(1, block) || UNLOCKS(2, block) || UNLOCKS(3, block)) -> \
		castPrevote(block) \
	} \
	:: d_step { \
		STEP < PRECOMMIT && IS_CERTIFIED(self.round, block) -> \
		self.highest = BALLOT(self.round, block); \
		castPrecommit(); \
		self.highest = 0 \
	}

inline castEarlyPrevote() {
	self.earlyBallot = BLOCK_OF(self.lock) + 1;
#ifdef EARLY_BALLOT_CLEARS_LOCK
	self.lock = 0;
#endif
	skip
}

hidden byte hasCertifiedOrphan;

inline checkChildren() {
	d_step { hasCertifiedOrphan = HAS_CERTIFIED_ORPHAN; assert(!hasCertifiedOrphan) }
}

active [CORRECT_COUNT] proctype runValidator() {
end:
	do
	:: atomic {
		if
		VOTE_OPTIONS(0) VOTE_OPTIONS(1)
		:: d_step { self.round + 1 < ROUND_COUNT -> self.round++; signStep(NO_STEP) }
		:: d_step { self.lock != 0 && self.earlyBallot == 0 -> castEarlyPrevote() } /* P1, P3 */
		:: d_step { /* P2 */
			self.earlyBallot != 0 && IS_CHILD_CERTIFIED(OWN_PARENT, HAS_PREVOTED_CHILD) && IS_PARENT_COMMITTED ->
			self.earlyPhase = HAS_PRECOMMITTED_CHILD
		}
		fi;
		checkChildren();
		sortValidators()
	}
	od
}
