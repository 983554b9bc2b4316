/*
 * Restored disks. Up to three of four validators each return once to any earlier
 * point of their own history, and any may lag. No height may get two certificates.
 *
 * The first UNDETECTED_COUNT validators do not notice their restore. A validator
 * with an intact record precommits one block per height, which locking.pml justifies.
 * The handshake is one step here; fence.pml splits it into its messages.
 *
 * With OVERLAP, the prevote of round 0 is a step of its own, which may follow the precommit
 * of the parent height. A validator that notices its restore must not sign it twice.
 */

#define VALIDATOR_COUNT 4
#define QUORUM 3
#define RESTORED_COUNT 3
#define MAX_HEIGHT 3
#ifndef UNDETECTED_COUNT
#define UNDETECTED_COUNT 0
#endif

#ifndef EARLY_MARGIN
#define EARLY_MARGIN 1
#endif

typedef Validator {
	byte head;
	byte ballotHeight;
	byte prevoteHeight;
	byte fenceHeight;
	bool isStale;
	bool isStarting;
	/* Unknown to the validator: a bit for each height that its key has signed. */
	byte signedMask;
	byte prevotedMask;
	bool wasRestored
}

Validator validators[VALIDATOR_COUNT];
/* The keys that have signed each height, and those that have signed it again. */
byte signerCounts[MAX_HEIGHT + 2];
byte repeatCounts[MAX_HEIGHT + 2];

#define self validators[index]
#define MAX(left, right) ((left) > (right) -> (left) : (right))
#define REPLY_HEIGHT(peer) MAX(validators[peer].head, MAX(validators[peer].ballotHeight, validators[peer].fenceHeight) - 1)
#define IS_COUNTED(peer) (!validators[peer].isStale && REPLY_HEIGHT(peer) <= self.head)

/* The backup was taken after the vote at height. */
#define RESTORE_OPTION(height) \
	:: d_step { \
		index < RESTORED_COUNT && !self.wasRestored && height < self.ballotHeight && (height == 0 || self.signedMask >> height & 1) -> \
		self.wasRestored = true; \
		self.head = MAX(height, 1) - 1; \
		self.ballotHeight = height; \
		self.prevoteHeight = (self.prevotedMask >> height & 1 -> height : 0); \
		self.isStale = index >= UNDETECTED_COUNT; \
		self.isStarting = true \
	}

/* The lowest fence forbids every prevote up to MAX_HEIGHT, so only the height after it tests a prevote that follows a restore. */
#define CAN_PREVOTE(height) (!self.isStarting && (height) <= MAX_HEIGHT + 1 && (height) > MAX(self.prevoteHeight, self.ballotHeight) && \
	(self.fenceHeight == 0 || (height) > self.fenceHeight + EARLY_MARGIN))

#ifdef OVERLAP_THREE_HEIGHTS
#define EARLY_HEIGHT (self.head + 3)
#else
#define EARLY_HEIGHT (self.head + 2)
#endif

inline castPrevote(height) {
	self.prevoteHeight = height;
	assert(!(self.prevotedMask >> self.prevoteHeight & 1));
	self.prevotedMask = self.prevotedMask | 1 << self.prevoteHeight
}

proctype runValidator(byte index) {
end:
	do
	:: d_step { signerCounts[self.head + 1] >= QUORUM -> self.head++ }
	:: d_step {
		!self.isStarting && self.head < MAX_HEIGHT && self.head >= MAX(self.ballotHeight, self.fenceHeight) ->
		self.ballotHeight = self.head + 1;
		if
		:: self.signedMask >> self.ballotHeight & 1 -> repeatCounts[self.ballotHeight]++
		:: else -> signerCounts[self.ballotHeight]++
		fi;
		self.signedMask = self.signedMask | 1 << self.ballotHeight;
		assert(signerCounts[self.ballotHeight] + repeatCounts[self.ballotHeight] < 2 * QUORUM)
	}
#ifdef OVERLAP
	/* Only validator 1 prevotes, because no other validator depends on it. */
	:: d_step { index == 1 && CAN_PREVOTE(self.head + 1) -> castPrevote(self.head + 1) }
	:: d_step { index == 1 && self.ballotHeight == self.head + 1 && CAN_PREVOTE(EARLY_HEIGHT) -> castPrevote(EARLY_HEIGHT) }
#endif
	RESTORE_OPTION(0) RESTORE_OPTION(1) RESTORE_OPTION(2)
	:: d_step {
		self.isStarting && IS_COUNTED(0) + IS_COUNTED(1) + IS_COUNTED(2) + IS_COUNTED(3) >= QUORUM ->
		self.fenceHeight = (self.isStale -> self.head + 2 : 0);
		self.isStale = false;
		self.isStarting = false
	}
	od
}

init {
	atomic {
		run runValidator(0);
		run runValidator(1);
		run runValidator(2);
		run runValidator(3)
	}
}
