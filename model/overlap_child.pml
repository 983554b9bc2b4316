/*
 * Overlapping heights, seen from the child height h+1. overlap_parent.pml states the rules,
 * and shows that h commits one block. Blocks 0 and 1 are children of that block, and the
 * orphan is a child of another one. Each validator learns of the commit at its own time,
 * and may prevote any of the three before, which covers every execution of h.
 *
 * The height must keep agreement, the orphan must not commit, and no validator may
 * sign two prevotes in round 0, which would be evidence against it.
 */

#ifndef ROUND_COUNT
#define ROUND_COUNT 3
#endif
#define BLOCK_COUNT 3
#define ORPHAN_BLOCK 2
/* The values of earlyPhase. */
#define IS_EARLY 0
#define HAS_COMMITTED_PARENT 1

#define ASYNCHRONOUS_ROUND_COUNT ROUND_COUNT
#define IS_ASYNCHRONOUS (self.earlyPhase == HAS_COMMITTED_PARENT)
#define IS_ENDORSABLE(block) true
/* In the mutant, the result of the speculative execution survives the commit of another parent. */
#ifdef KEEP_ORPHAN_VALID
#define IS_VALID(block) ((block) != ORPHAN_BLOCK || self.earlyBallot == ORPHAN_BLOCK + 1)
#else
#define IS_VALID(block) ((block) != ORPHAN_BLOCK)
#endif

#include "machine.pml"
#include "asynchrony.pml"

#define EARLY_PREVOTE_OPTION(block) \
	:: d_step { \
		self.earlyPhase == IS_EARLY && self.earlyBallot == 0 -> \
		self.earlyBallot = (block) + 1; \
		prevotes[BALLOT(0, block)]++ \
	}

#if defined(DROP_EARLY_BALLOT_AT_COMMIT)
#define KEEPS_EARLY_BALLOT false
#elif defined(DROP_EARLY_BALLOT_OF_ORPHAN)
#define KEEPS_EARLY_BALLOT (self.earlyBallot != ORPHAN_BLOCK + 1)
#else
#define KEEPS_EARLY_BALLOT true
#endif

/* The early ballot becomes the first ballot of the signing record at this height. */
inline commitParent() {
	self.earlyPhase = HAS_COMMITTED_PARENT;
	self.signedStep = (self.earlyBallot != 0 && KEEPS_EARLY_BALLOT -> PREVOTE : NO_STEP);
#ifndef KEEP_ORPHAN_VALID
	self.earlyBallot = 0;
#endif
	skip
}

active [CORRECT_COUNT] proctype runValidator() {
	do
	:: atomic {
		if
		:: stepAsynchronously()
		EARLY_PREVOTE_OPTION(0) EARLY_PREVOTE_OPTION(1) EARLY_PREVOTE_OPTION(ORPHAN_BLOCK)
		:: d_step { self.earlyPhase == IS_EARLY -> commitParent() }
		:: d_step { self.certified[ORPHAN_BLOCK] != 0 -> discardCertificate(ORPHAN_BLOCK); skip }
		fi;
		assert(prevotes[BALLOT(0, 0)] + prevotes[BALLOT(0, 1)] + prevotes[BALLOT(0, ORPHAN_BLOCK)] <= CORRECT_COUNT);
		assert(decidedBlock != ORPHAN_BLOCK);
		sortValidators()
	}
	od
}
