/*
 * Tallies are anonymous, so states that differ by a permutation of the correct
 * validators are equivalent. Sorting the validators stores one state of up to six.
 */

hidden byte swappedValue;

/* Ties only weaken the reduction. */
#define SORT_KEY(v) ((((((v.signedRound * 4 + v.signedStep) * 8 + v.endedRounds) * 16 + v.lock) * 8 + v.round) * 256 + \
	v.certified[0] * 16 + v.certified[1]) * 8 + v.earlyBallot * 2 + v.earlyPhase)

#define SWAP_FIELD(field) \
	swappedValue = validators[left].field; \
	validators[left].field = validators[right].field; \
	validators[right].field = swappedValue

inline orderPair(left, right) {
	if
	:: SORT_KEY(validators[left]) > SORT_KEY(validators[right]) ->
		SWAP_FIELD(lacksUpgrade);
		SWAP_FIELD(signedRound);
		SWAP_FIELD(signedStep);
		SWAP_FIELD(endedRounds);
		SWAP_FIELD(lock);
		SWAP_FIELD(earlyBallot);
		SWAP_FIELD(earlyPhase);
		SWAP_FIELD(round);
		SWAP_FIELD(highest);
		for (loopIndex : 0 .. BLOCK_COUNT - 1) {
			SWAP_FIELD(certified[loopIndex])
		}
	:: else
	fi
}

inline sortValidators() {
	d_step { orderPair(0, 1); orderPair(1, 2); orderPair(0, 1); skip }
}
