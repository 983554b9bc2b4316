/*
 * Progress and the confirming block. After any asynchronous execution of the
 * first rounds, the network stabilizes: votes in transit are lost, the faulty
 * validator stops, no proposer ever proposes, and timers fire only when no
 * message is in transit. The height must commit in the first leaderless round
 * whose preceding round had no timeout before stabilization.
 *
 * An expired timer first sends a complaint, except on the LEGACY_COUNT validators
 * of an earlier release. Up to LOSS_COUNT complaints are lost, and a stalled
 * validator repeats its own. The end of the budget, at which a timer needs no
 * support, is left out, so progress must not depend on it.
 *
 * Block 1 confirms an upgrade that SUPPORTER_COUNT correct validators run. It
 * must not commit unless they and the faulty validator are a quorum.
 *
 * With OVERLAP, a validator that has precommitted may sign an early ballot of the next height.
 * With ORPHAN, early prevotes may have certified a third block in round 0 whose parent then lost.
 * A certificate does not name the parent, so a validator learns that from the block's header.
 */

#ifndef ASYNCHRONOUS_ROUND_COUNT
#define ASYNCHRONOUS_ROUND_COUNT 2
#endif
#ifndef SUPPORTER_COUNT
#define SUPPORTER_COUNT 3
#endif
#ifndef LEGACY_COUNT
#define LEGACY_COUNT 3
#endif
#ifndef LOSS_COUNT
#define LOSS_COUNT 0
#endif
#define ROUND_COUNT 6
#define EMPTY_BLOCK 0
#define CONFIRMING_BLOCK 1
#define ORPHAN_BLOCK 2
#ifdef ORPHAN
#define BLOCK_COUNT 3
#endif
#define IS_LEADERLESS(round) ((round) % 3 == 2)
#define IS_ASYNCHRONOUS (isInitialized && faultyPower > 0)
#define IS_STABLE (faultyPower == 0)

#define IS_SUPPORTED(block) ((block) != CONFIRMING_BLOCK || !self.lacksUpgrade)
#ifdef CONFIRM_WITHOUT_SUPPORT
#define IS_ENDORSABLE(block) true
#else
#define IS_ENDORSABLE(block) (IS_SUPPORTED(block) || self.certified[block] != 0)
#endif
#ifdef REQUIRE_SUPPORT_DESPITE_CERTIFICATE
#define IS_VALID(block) IS_SUPPORTED(block)
#elif defined(ORPHAN)
#define IS_VALID(block) ((block) != ORPHAN_BLOCK)
#else
#define IS_VALID(block) true
#endif

#include "machine.pml"
#include "asynchrony.pml"

bool isInitialized;
byte deadlineRound;
/* The prevote certificate that each validator's highest timeout carries; none if it predates stabilization. */
byte timeoutCertificates[CORRECT_COUNT];
/* The ballot that each validator endorsed when it entered a leaderless round. */
byte endorsed[CORRECT_COUNT];
hidden byte chosenBlock;
/* The number of rounds whose timer has expired at each validator, and for which its complaint has arrived. */
byte expiredRounds[CORRECT_COUNT];
byte complainedRounds[CORRECT_COUNT];
byte lossCount;
bool hasDiscardedOrphan[CORRECT_COUNT];

#ifdef EARLY_BALLOT_BLOCKS_ROUNDS
#define CAN_SIGN (self.earlyBallot == 0)
#else
#define CAN_SIGN true
#endif
/* A certificate has correct signers, and each stored the block before its prevote. */
#ifdef DELETE_ORPHAN_AT_COMMIT
#define IS_ORPHAN_HEADER_AVAILABLE false
#else
#define IS_ORPHAN_HEADER_AVAILABLE true
#endif
#define ORPHAN_BALLOT BALLOT(0, ORPHAN_BLOCK)
#define CARRIED_CERTIFICATE(sender) \
	(hasDiscardedOrphan[_pid] && timeoutCertificates[sender] == ORPHAN_BALLOT -> 0 : timeoutCertificates[sender])

#define IS_LEGACY (_pid < LEGACY_COUNT)
#define HAS_EXPIRED (expiredRounds[_pid] > self.round)
#define HAS_COMPLAINED(sender) (complainedRounds[sender] > self.round || HAS_TIMED_OUT(sender, self.round))
#define IS_COMPLAINT_SUPPORTED (1 + (_pid != 0 && HAS_COMPLAINED(0)) + (_pid != 1 && HAS_COMPLAINED(1)) + \
	(_pid != 2 && HAS_COMPLAINED(2)) >= MORE_THAN_ONE_THIRD)
#ifdef NEVER_RESEND_COMPLAINTS
#define MUST_COMPLAIN (!HAS_EXPIRED)
#else
#define MUST_COMPLAIN (complainedRounds[_pid] <= self.round)
#endif

#define CHOICE (IS_ROUND_CERTIFIED -> self.highest : endorsed[_pid])

#define RECEIVE_OPTIONS(sender) \
	:: d_step { IS_STABLE && CARRIED_CERTIFICATE(sender) > self.highest -> recordCertificate(timeoutCertificates[sender]) } \
	:: d_step { \
		IS_STABLE && CAN_JOIN_TIMEOUT(validators[sender].endedRounds - 1) -> \
		self.round = validators[sender].endedRounds - 1; \
		sendTimeout() \
	}

inline sendTimeout() {
	assert(self.round < deadlineRound);
	castTimeout();
	timeoutCertificates[_pid] = self.highest
}

inline sendComplaint() {
	expiredRounds[_pid] = self.round + 1;
	if
	:: complainedRounds[_pid] = self.round + 1
	:: lossCount < LOSS_COUNT -> lossCount++
	fi
}

inline enterNextRound() {
#ifndef COUNT_TIMEOUT_BEFORE_CERTIFICATE
	/* The quorum consists of all correct validators. */
	for (loopIndex : 0 .. CORRECT_COUNT - 1) {
		recordCertificate(CARRIED_CERTIFICATE(loopIndex))
	}
#endif
	self.round = MAX(self.round, self.endedRounds);
	if
	:: IS_LEADERLESS(self.round) ->
#ifdef ALWAYS_ENDORSE_EMPTY_BLOCK
		endorsed[_pid] = BALLOT(self.round, EMPTY_BLOCK)
#else
		endorsed[_pid] = BALLOT(self.round, (self.highest == 0 -> EMPTY_BLOCK : BLOCK_OF(self.highest)))
#endif
	:: else
	fi
}

inline stepSynchronously() {
	if
	RECEIVE_OPTIONS(0) RECEIVE_OPTIONS(1) RECEIVE_OPTIONS(2)
	:: d_step {
		IS_STABLE && ROUND_OF(CHOICE) == self.round && IS_VALID(BLOCK_OF(CHOICE)) && CAN_PREVOTE(BLOCK_OF(CHOICE)) ->
		chosenBlock = BLOCK_OF(CHOICE);
		castPrevote(chosenBlock)
	}
	:: d_step {
		IS_STABLE && HAS_QUORUM(prevotes, endorsed[_pid]) && endorsed[_pid] > self.highest ->
		recordCertificate(endorsed[_pid])
	}
	:: d_step { IS_STABLE && CAN_PRECOMMIT && IS_VALID(BLOCK_OF(self.highest)) -> castPrecommit() }
#ifdef ORPHAN
	:: d_step {
		IS_STABLE && self.highest == ORPHAN_BALLOT && IS_ORPHAN_HEADER_AVAILABLE ->
		hasDiscardedOrphan[_pid] = true;
		discardCertificate(ORPHAN_BLOCK);
		skip
	}
#endif
	:: d_step { IS_STABLE && CAN_END_ROUND -> enterNextRound() }
	:: d_step { IS_STABLE && !isDecided && STEP < TIMEOUT && HAS_EXPIRED && IS_COMPLAINT_SUPPORTED -> sendTimeout() }
	:: d_step {
		IS_STABLE && !isDecided && STEP < TIMEOUT && HAS_EXPIRED && IS_COMPLAINT_SUPPORTED && IS_LEADERLESS(self.round + 2) ->
		self.round++;
		sendTimeout()
	}
	:: atomic { timeout && !isDecided && STEP < TIMEOUT && !IS_LEGACY && MUST_COMPLAIN -> sendComplaint() }
	:: atomic { timeout && !isDecided && STEP < TIMEOUT && IS_LEGACY -> sendTimeout() }
	fi
}

active [CORRECT_COUNT] proctype runValidator() provided (CAN_SIGN) {
end:
	do
	:: atomic { stepAsynchronously(); sortValidators() }
#ifdef OVERLAP
	:: atomic { IS_ASYNCHRONOUS && self.lock != 0 && self.earlyBallot == 0 -> self.earlyBallot = 1; sortValidators() }
#endif
#ifdef ORPHAN
	:: atomic { d_step { IS_ASYNCHRONOUS && self.round == 0 && STEP == NO_STEP -> castPrevote(ORPHAN_BLOCK) }; sortValidators() }
#endif
	:: stepSynchronously()
	od
}

inline checkConfirmation() {
	assert(decidedBlock != CONFIRMING_BLOCK || SUPPORTER_COUNT + 1 >= QUORUM)
}

/* If the validators deadlock before a decision, Spin reports an invalid end state here. */
active proctype stabilizeNetwork() {
	d_step {
		for (loopIndex : SUPPORTER_COUNT .. CORRECT_COUNT - 1) {
			validators[loopIndex].lacksUpgrade = true
		}
		isInitialized = true
	}
	d_step {
		checkConfirmation();
		faultyPower = 0;
		deadlineRound = (TIMEOUT_POWER(1) == 0 -> 2 : 5);
		/* In the worst case only the faulty validator saw a precommit certificate. */
		isDecided = false;
		decidedBlock = EMPTY_BLOCK;
		for (loopIndex : 0 .. BALLOT(ROUND_COUNT, 0) - 1) {
			prevotes[loopIndex] = 0;
			precommits[loopIndex] = 0
		}
		skip
	}
	d_step { isDecided -> checkConfirmation() }
}
