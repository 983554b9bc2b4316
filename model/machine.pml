/*
 * The rules R1 to R7 of internal/consensus for three correct validators. The
 * fourth validator is Byzantine and has no state: it adds faultyPower to every
 * tally, as if it had signed every possible vote.
 */

#define CORRECT_COUNT 3
#define MORE_THAN_ONE_THIRD 2
#ifndef QUORUM
#define QUORUM 3
#endif
#ifndef BLOCK_COUNT
#define BLOCK_COUNT 2
#endif

#define NO_STEP 0
#define PREVOTE 1
#define PRECOMMIT 2
#define TIMEOUT 3

/* A ballot numbers a round and a block, in round order. Ballot 0 means none. */
#define BALLOT(round, block) (((round) + 1) * BLOCK_COUNT + (block))
#define ROUND_OF(ballot) ((ballot) / BLOCK_COUNT - 1)
#define BLOCK_OF(ballot) ((ballot) % BLOCK_COUNT)

typedef Validator {
	bool lacksUpgrade;
	/* The signing record, which survives a restart. */
	byte signedRound;
	byte signedStep;
	byte endedRounds;
	byte lock;
	/* Only the models of overlapping heights use these: the block of the early prevote plus one, or zero, and its phase. */
	byte earlyBallot;
	byte earlyPhase;
	/* Volatile state. certified holds the highest known prevote certificate of each block. */
	byte round;
	byte highest;
	byte certified[BLOCK_COUNT]
}

Validator validators[CORRECT_COUNT];
/* The number of votes by correct validators for each ballot. */
byte prevotes[BALLOT(ROUND_COUNT, 0)];
byte precommits[BALLOT(ROUND_COUNT, 0)];
byte faultyPower = 1;
bool isDecided;
byte decidedBlock;

#define self validators[_pid]
#define STEP (self.signedRound == self.round -> self.signedStep : NO_STEP)
#define HAS_QUORUM(votes, ballot) (votes[ballot] + faultyPower >= QUORUM)
#ifdef COUNT_TIMEOUT_FOR_ONE_ROUND
#define HAS_TIMED_OUT(sender, round) (validators[sender].endedRounds == (round) + 1)
#else
#define HAS_TIMED_OUT(sender, round) (validators[sender].endedRounds > (round))
#endif
#define TIMEOUT_POWER(round) (faultyPower + HAS_TIMED_OUT(0, round) + HAS_TIMED_OUT(1, round) + HAS_TIMED_OUT(2, round))
#define IS_ROUND_CERTIFIED (ROUND_OF(self.highest) == self.round)

/* R2 */
#if defined(IGNORE_LOCK)
#define LOCK_PERMITS(block) true
#elif defined(UNLOCK_ON_OLDER_CERTIFICATE)
#define LOCK_PERMITS(block) (self.lock == 0 || self.certified[block] != 0)
#else
#define LOCK_PERMITS(block) (self.lock == 0 || BLOCK_OF(self.lock) == (block) || \
	ROUND_OF(self.certified[block]) > ROUND_OF(self.lock))
#endif

/* R1, for a block that is endorsed or certified in the current round. */
#define CAN_PREVOTE(block) (STEP < PREVOTE && LOCK_PERMITS(block) && \
	(!IS_ROUND_CERTIFIED || BLOCK_OF(self.highest) == (block)))
/* R3 and R5 */
#define CAN_PRECOMMIT (STEP == PREVOTE && IS_ROUND_CERTIFIED)
/* R6 */
#define CAN_JOIN_TIMEOUT(target) (TIMEOUT_POWER(target) >= MORE_THAN_ONE_THIRD && \
	(target) >= self.round && self.endedRounds <= (target))
/* R7 */
#define CAN_END_ROUND (TIMEOUT_POWER(self.round) >= QUORUM && STEP == TIMEOUT)

#define MAX(left, right) ((left) > (right) -> (left) : (right))

inline recordCertificate(ballot) {
	self.certified[BLOCK_OF(ballot)] = MAX(self.certified[BLOCK_OF(ballot)], ballot);
	self.highest = MAX(self.highest, ballot);
	self.round = MAX(self.round, ROUND_OF(ballot)) /* R7 */
}

inline signStep(step) {
	self.signedRound = self.round;
	self.signedStep = step
}

inline castPrevote(block) {
	signStep(PREVOTE);
	prevotes[BALLOT(self.round, block)]++
}

inline castPrecommit() {
	signStep(PRECOMMIT);
	self.lock = self.highest;
	precommits[self.lock]++;
	if
	:: HAS_QUORUM(precommits, self.lock) -> /* R4 */
		assert(!isDecided || decidedBlock == BLOCK_OF(self.lock));
		isDecided = true;
		decidedBlock = BLOCK_OF(self.lock)
	:: else
	fi
}

inline castTimeout() {
	signStep(TIMEOUT);
	self.endedRounds = self.round + 1
}

/* loopIndex is scratch space within one indivisible step, so it is not part of the state. */
hidden byte loopIndex;

/* R2, for a block that has turned out to have another parent than the head. */
inline discardCertificate(block) {
	self.certified[block] = 0;
	self.highest = 0;
	for (loopIndex : 0 .. BLOCK_COUNT - 1) {
		self.highest = MAX(self.highest, self.certified[loopIndex])
	}
}

inline restartValidator() {
#ifdef FORGET_LOCK
	self.lock = 0;
#endif
	self.round = self.signedRound;
	self.highest = 0;
	for (loopIndex : 0 .. BLOCK_COUNT - 1) {
		self.certified[loopIndex] = 0
	}
	recordCertificate(self.lock)
}
