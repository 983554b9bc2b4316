/*
 * One step of a correct validator in an asynchronous network. Any vote that was
 * ever cast may arrive or be lost, and timers and restarts occur at any time.
 * Any block may be endorsed in any round, which covers every ranking of
 * proposers, every opinion on who is live, and the leaderless round.
 *
 * The including model defines IS_ASYNCHRONOUS, IS_ENDORSABLE, IS_VALID and
 * ASYNCHRONOUS_ROUND_COUNT.
 */

#include "symmetry.pml"

#define PREVOTE_OPTION(block) \
	:: d_step { \
		IS_ASYNCHRONOUS && block < BLOCK_COUNT && IS_VALID(block) && IS_ENDORSABLE(block) && CAN_PREVOTE(block) -> \
		castPrevote(block) \
	}

#define CERTIFICATE_OPTION(target, block) \
	:: d_step { \
		IS_ASYNCHRONOUS && target < ASYNCHRONOUS_ROUND_COUNT && block < BLOCK_COUNT && \
		HAS_QUORUM(prevotes, BALLOT(target, block)) && self.certified[block] < BALLOT(target, block) -> \
		recordCertificate(BALLOT(target, block)) \
	}

#define ROUND_OPTIONS(target) \
	CERTIFICATE_OPTION(target, 0) CERTIFICATE_OPTION(target, 1) CERTIFICATE_OPTION(target, 2) \
	:: d_step { IS_ASYNCHRONOUS && CAN_JOIN_TIMEOUT(target) -> self.round = target; castTimeout() }

#if ASYNCHRONOUS_ROUND_COUNT > 4 || BLOCK_COUNT > 3
#error "stepAsynchronously lists options for at most 4 rounds and 3 blocks"
#endif

inline stepAsynchronously() {
	if
	PREVOTE_OPTION(0) PREVOTE_OPTION(1) PREVOTE_OPTION(2)
	ROUND_OPTIONS(0) ROUND_OPTIONS(1) ROUND_OPTIONS(2) ROUND_OPTIONS(3)
	:: d_step { IS_ASYNCHRONOUS && CAN_PRECOMMIT && IS_VALID(BLOCK_OF(self.highest)) -> castPrecommit() }
	:: d_step { IS_ASYNCHRONOUS && STEP < TIMEOUT -> castTimeout() }
	/* A validator that skips the next round behaves as if it had entered it and timed out. */
	:: d_step { IS_ASYNCHRONOUS && STEP < TIMEOUT && self.round + 1 < ASYNCHRONOUS_ROUND_COUNT -> self.round++; castTimeout() }
	:: d_step { IS_ASYNCHRONOUS && CAN_END_ROUND && self.round + 1 < ASYNCHRONOUS_ROUND_COUNT -> self.round++ }
	:: d_step { IS_ASYNCHRONOUS -> restartValidator() }
	fi
}
