/*
 * The restart handshake. At any time one validator, the subject, loses its disk
 * or restores an old one. Once it knows that its signing record is stale, it must
 * set a fence at or above every height at which it has signed and forgotten.
 *
 * Its peers are two correct validators and a Byzantine one, which precommits every
 * height and replies with height 0. From any height on, two other correct
 * validators replace the first two. PEER_FAULT selects a disk fault of peer 0.
 *
 * With OVERLAP, a validator that has precommitted a height may prevote round 0 of the
 * next one. The fence is unchanged, and also forbids that prevote one height above it.
 */

#ifndef MAX_HEIGHT
#define MAX_HEIGHT 5
#endif
#define CORRECT_COUNT 5
#define SUBJECT 4
#define QUORUM 3
#ifndef FENCE_MARGIN
#define FENCE_MARGIN 2
#endif
/* Replies are counted in the validator set of head + SET_MARGIN. */
#ifndef SET_MARGIN
#define SET_MARGIN 2
#endif

#ifndef EARLY_MARGIN
#define EARLY_MARGIN 1
#endif

#define LOST_LOG 1
#define WIPED_DISK 2
#define RESTORED_DISK 3
#define UNDETECTED_RESTORE 4
#ifndef PEER_FAULT
#define PEER_FAULT 0
#endif

typedef Validator {
	byte head;
	/* The signing record: the height of its ballots, its fence and its stale mark. */
	byte ballotHeight;
	bool hasEarlyBallot;
	byte fenceHeight;
	bool isStale;
	/* The handshake of the current process. */
	bool isCollecting;
	byte replyMask;
	/* Unknown to the validator. Each has at most one fault. */
	byte forgottenHeight;
	byte forgottenEarlyHeight;
	bool hadFault
}

Validator validators[CORRECT_COUNT];
/* The first height of the second validator set. Block h determines the set of h+2. */
byte transitionHeight;
/* The highest height that has a precommit certificate. */
byte chainHeight;

#define self validators[index]
#define MAX(left, right) ((left) > (right) -> (left) : (right))
#define FIRST_PEER(height) ((height) < transitionHeight -> 0 : 2)
#define IS_MEMBER(height) (index == SUBJECT || index / 2 * 2 == FIRST_PEER(height))
/* The correct members that satisfy PREDICATE, and the Byzantine validator, are a quorum. */
#define HAS_QUORUM(PREDICATE, height) \
	(PREDICATE(FIRST_PEER(height)) + PREDICATE(FIRST_PEER(height) + 1) + PREDICATE(SUBJECT) + 1 >= QUORUM)

#define HAS_PRECOMMITTED(member) (MAX(validators[member].ballotHeight, validators[member].forgottenHeight) > chainHeight)
#ifdef COUNT_OWN_POWER
#define COUNTS_ITSELF true
#else
#define COUNTS_ITSELF (!self.isStale)
#endif
#define HAS_REPLIED(member) ((self.replyMask >> (member) & 1) || ((member) == index && COUNTS_ITSELF))

#ifdef REPLY_BEFORE_OWN_HANDSHAKE
#define CAN_REPLY true
#elif defined(STALE_RECORD_REPLIES)
#define CAN_REPLY (!self.isStale || self.ballotHeight > 0)
#else
#define CAN_REPLY (!self.isStale)
#endif
/* A reply is at least the parent of every height at which its sender may have signed. */
#if defined(REPLY_IGNORES_BALLOTS)
#define REPLY_HEIGHT MAX(self.head, self.fenceHeight - 1)
#elif defined(REPLY_COUNTS_EARLY_BALLOT)
#define REPLY_HEIGHT MAX(self.head, MAX(self.ballotHeight + self.hasEarlyBallot, self.fenceHeight) - 1)
#elif defined(REPLY_IGNORES_FENCE)
#define REPLY_HEIGHT MAX(self.head, self.ballotHeight - 1)
#else
#define REPLY_HEIGHT MAX(self.head, MAX(self.ballotHeight, self.fenceHeight) - 1)
#endif
#ifdef ACCEPT_STALE_REPLIES
#define ACCEPTS_REPLY(recipient) (recipient == SUBJECT)
#else
#define ACCEPTS_REPLY(recipient) validators[recipient].isCollecting
#endif

/*
 * A reply counts once its recipient has caught up to it, so it raises the head, and the
 * handshake waits until that height exists. Any reply may be lost, such as all but the lowest.
 */
#define REPLY_OPTION(recipient) \
	:: d_step { \
		index != recipient && ACCEPTS_REPLY(recipient) && CAN_REPLY -> \
		/* Otherwise validators that all restart would wait for a height that needs their votes. */ \
		assert(REPLY_HEIGHT <= chainHeight || self.fenceHeight > 0); \
		validators[recipient].replyMask = validators[recipient].replyMask | 1 << index; \
		validators[recipient].head = MAX(validators[recipient].head, REPLY_HEIGHT) \
	}

#define CAN_HAVE_FAULT(fault) (!self.hadFault && ((index == SUBJECT && fault != LOST_LOG) || (index == 0 && PEER_FAULT == fault)))

/* The disk returns to genesis, with or without a vote. A later backup is the same as catching up before the first reply. */
inline loseDisk(keptHeight, isDetected) {
	self.hadFault = true;
	self.forgottenHeight = self.ballotHeight;
	self.forgottenEarlyHeight = (self.hasEarlyBallot -> self.ballotHeight + 1 : 0);
	self.head = 0;
	self.hasEarlyBallot = false;
	self.ballotHeight = keptHeight;
	self.isStale = isDetected;
	self.isCollecting = true
}

inline setFence() {
	self.fenceHeight = self.head + FENCE_MARGIN;
	assert(self.forgottenHeight <= self.fenceHeight);
	assert(self.forgottenEarlyHeight <= self.fenceHeight + EARLY_MARGIN);
	self.isStale = false;
	self.isCollecting = false;
	self.replyMask = 0
}

proctype runValidator(byte index) {
end:
	do
	/* A lower reply permits a lower fence, so outside its handshake a validator commits only in order to vote. */
	:: d_step { self.isCollecting && self.head < chainHeight -> self.head++ }
	:: d_step {
		IS_MEMBER(chainHeight + 1) && !self.isStale && self.head <= chainHeight && self.fenceHeight <= chainHeight ->
		self.head = chainHeight;
		self.hasEarlyBallot = self.hasEarlyBallot && self.ballotHeight > chainHeight;
		self.ballotHeight = chainHeight + 1
	}
#ifdef OVERLAP
	/* This also permits an early ballot across a transition, which only adds executions. */
	:: d_step { !self.isStale && self.ballotHeight == self.head + 1 -> self.hasEarlyBallot = true }
#endif
	REPLY_OPTION(0) REPLY_OPTION(SUBJECT)
	:: d_step { CAN_HAVE_FAULT(LOST_LOG) -> self.hadFault = true; self.head = 0 }
	:: d_step { CAN_HAVE_FAULT(WIPED_DISK) -> loseDisk(0, true) }
	:: d_step { index != SUBJECT && CAN_HAVE_FAULT(RESTORED_DISK) && self.ballotHeight > 0 -> loseDisk(1, true) }
	/* An undetected old record is a Byzantine fault toward a peer's handshake, so it excludes a peer that runs one. */
	:: d_step { CAN_HAVE_FAULT(UNDETECTED_RESTORE) && PEER_FAULT != WIPED_DISK && PEER_FAULT != RESTORED_DISK -> loseDisk(0, false) }
	/* A forgotten vote returns at any time, also after voting resumed. The earlier replies still count. */
	:: d_step { self.isCollecting && !self.isStale -> self.isStale = true }
	:: d_step { self.isStale && self.head <= chainHeight && HAS_QUORUM(HAS_REPLIED, self.head + SET_MARGIN) -> setFence() }
	od
}

proctype runByzantineValidator() {
end:
	do
	:: d_step { chainHeight < MAX_HEIGHT && HAS_QUORUM(HAS_PRECOMMITTED, chainHeight + 1) -> chainHeight++ }
	od
}

init {
	atomic {
		/* The highest value leaves the set unchanged. */
		select (transitionHeight : 3 .. MAX_HEIGHT + 3);
		run runValidator(0);
		run runValidator(1);
		run runValidator(2);
		run runValidator(3);
		run runValidator(SUBJECT);
		run runByzantineValidator()
	}
}
