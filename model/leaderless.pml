/*
 * The choice of the block in the first leaderless round (internal/consensus/pacemaker/leaderless.go), in discrete time.
 * A message between correct validators takes up to DELAY ticks, and they enter the round within SKEW ticks. Any of them
 * may be locked, and the faulty validator shows the certificate, a precommit and a prevote to whom and when it likes.
 * All correct validators must prevote one block, and none may need to prevote against its lock.
 *
 * Only one block has a certificate, except with SECOND_CERTIFICATE. FAULTY_COUNT=2 adds a second faulty signer.
 */

#define CORRECT_COUNT 3
#ifndef FAULTY_COUNT
#define FAULTY_COUNT 1
#endif
#define DELAY 1
#define SKEW 1
/* A locked validator has entered after SKEW ticks, and sends its precommit again then. */
#ifndef FIRST_DELAY
#define FIRST_DELAY (SKEW + DELAY + 1)
#endif
#ifndef SECOND_DELAY
#define SECOND_DELAY (FIRST_DELAY + SKEW + DELAY + 1)
#endif

#define PENDING 0
#define EMPTY_BLOCK 1
#define LOWER_BLOCK 2
#define HIGHER_BLOCK 3

/* A set of validators is a bit mask, with the faulty ones above the correct ones. */
#define BIT(validator) (1 << (validator))
#define HAS_SEVERAL(mask) (((mask) & ((mask) - 1)) != 0)

typedef Validator {
	byte enteredAt;
	bool isLocked;
	bool hasCheckedSupport;
	/* The block of the highest known certificate, or PENDING. */
	byte certified;
	byte precommitters;
	byte prevoters[HIGHER_BLOCK + 1];
	byte choice;
	/* The validators that have yet to receive this one's precommit, and its prevote with what it relays. */
	byte lockRecipients;
	byte choiceRecipients;
	byte relayed;
	byte choseAt
}

Validator validators[CORRECT_COUNT];
byte currentTick;
bool isInitialized;
hidden byte loopIndex;

#define self validators[_pid]
#define MAX(left, right) ((left) > (right) -> (left) : (right))
#define OTHERS (BIT(CORRECT_COUNT) - 1 - BIT(_pid))
#define SUPPORTERS (self.certified != PENDING && self.precommitters != 0 -> self.precommitters | self.prevoters[self.certified] : 0)

#ifdef ACCEPT_ANY_CERTIFICATE
#define HAS_FIRST_SUPPORT (self.certified != PENDING)
#else
#define HAS_FIRST_SUPPORT (SUPPORTERS != 0)
#endif
#if defined(ACCEPT_LATE_PRECOMMIT)
#define HAS_SECOND_SUPPORT (SUPPORTERS != 0)
#elif defined(IGNORE_SECOND_SUPPORTER)
#define HAS_SECOND_SUPPORT false
#else
#define HAS_SECOND_SUPPORT HAS_SEVERAL(SUPPORTERS)
#endif

inline choose(block) {
	self.choice = block;
	self.choseAt = currentTick;
	self.choiceRecipients = OTHERS;
	assert(!self.isLocked || self.choice != EMPTY_BLOCK);
	for (loopIndex : 0 .. CORRECT_COUNT - 1) {
		assert(validators[loopIndex].choice == PENDING || validators[loopIndex].choice == self.choice)
	}
	skip
}

inline checkFirstSupport() {
	self.hasCheckedSupport = true;
	if
	:: HAS_FIRST_SUPPORT ->
#ifndef NEVER_RELAY
		self.relayed = (HAS_SEVERAL(self.precommitters) -> 0 : self.precommitters);
#endif
		choose(self.certified)
	:: else
	fi
}

#define RECEIVE_OPTIONS(sender) \
	:: d_step { \
		(validators[sender].lockRecipients & BIT(_pid)) != 0 && currentTick >= validators[sender].enteredAt -> \
		validators[sender].lockRecipients = validators[sender].lockRecipients - BIT(_pid); \
		self.precommitters = self.precommitters | BIT(sender); \
		self.certified = MAX(self.certified, LOWER_BLOCK) \
	} \
	:: d_step { \
		(validators[sender].choiceRecipients & BIT(_pid)) != 0 -> \
		validators[sender].choiceRecipients = validators[sender].choiceRecipients - BIT(_pid); \
		self.prevoters[validators[sender].choice] = self.prevoters[validators[sender].choice] | BIT(sender); \
		self.precommitters = self.precommitters | validators[sender].relayed; \
		self.certified = (validators[sender].relayed != 0 -> MAX(self.certified, validators[sender].choice) : self.certified) \
	}

#define FAULTY_OPTIONS(signer) \
	:: d_step { self.choice == PENDING -> self.precommitters = self.precommitters | BIT(signer) } \
	:: d_step { self.choice == PENDING -> self.prevoters[LOWER_BLOCK] = self.prevoters[LOWER_BLOCK] | BIT(signer) }

active [CORRECT_COUNT] proctype runValidator() provided (isInitialized) {
end:
	do
	RECEIVE_OPTIONS(0) RECEIVE_OPTIONS(1) RECEIVE_OPTIONS(2)
	:: d_step { self.choice == PENDING -> self.certified = MAX(self.certified, LOWER_BLOCK) }
#ifdef SECOND_CERTIFICATE
	:: d_step { self.choice == PENDING -> self.certified = HIGHER_BLOCK }
#endif
	FAULTY_OPTIONS(CORRECT_COUNT)
#if FAULTY_COUNT > 1
	FAULTY_OPTIONS(CORRECT_COUNT + 1)
#endif
	:: d_step { !self.hasCheckedSupport && currentTick == self.enteredAt + FIRST_DELAY -> checkFirstSupport() }
	:: d_step { self.hasCheckedSupport && self.choice == PENDING && HAS_SECOND_SUPPORT -> choose(self.certified) }
	:: d_step { self.choice == PENDING && !HAS_SECOND_SUPPORT && currentTick == self.enteredAt + SECOND_DELAY -> choose(EMPTY_BLOCK) }
	od
}

/* Time passes only while no timer of the validator has expired, and none of its messages is overdue. */
#define CAN_WAIT(index) ( \
	(validators[index].hasCheckedSupport || currentTick < validators[index].enteredAt + FIRST_DELAY) && \
	(validators[index].choice != PENDING || currentTick < validators[index].enteredAt + SECOND_DELAY) && \
	(validators[index].lockRecipients == 0 || currentTick < validators[index].enteredAt + DELAY) && \
	(validators[index].choiceRecipients == 0 || currentTick < validators[index].choseAt + DELAY))

active proctype passTime() {
	byte index;
	atomic {
		for (index : 0 .. CORRECT_COUNT - 1) {
			if
			:: validators[index].enteredAt = SKEW
			:: skip
			fi;
			if
			:: validators[index].isLocked = true;
				validators[index].certified = LOWER_BLOCK;
				validators[index].precommitters = BIT(index);
				validators[index].lockRecipients = BIT(CORRECT_COUNT) - 1 - BIT(index)
			:: skip
			fi
		}
		isInitialized = true
	}
	do
	:: d_step { currentTick <= SKEW + SECOND_DELAY && CAN_WAIT(0) && CAN_WAIT(1) && CAN_WAIT(2) -> currentTick++ }
	:: currentTick > SKEW + SECOND_DELAY -> break
	od
}
