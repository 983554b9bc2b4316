/*
 * The restart fence. One validator, the subject, loses its signing record at
 * any time. It must then sign nothing at a height at which it may have signed
 * before. Its peers are two correct validators and a Byzantine one, which
 * precommits every height and replies with any committed height. From any height
 * on, two other correct validators replace the first two.
 */

#define MAX_HEIGHT 5
#define PEER_COUNT 4
#define QUORUM 3
#ifndef FENCE_MARGIN
#define FENCE_MARGIN 2
#endif
/* Replies are counted in the validator set of maxReplyHeight + SET_MARGIN. */
#ifndef SET_MARGIN
#define SET_MARGIN 2
#endif
#ifndef OWN_REPLY_POWER
#define OWN_REPLY_POWER 0
#endif

mtype = { voting, collecting, fenced };
mtype phase = voting;

/* The first height of the second validator set. Block h determines the set of h+2. */
byte transitionHeight;
/* The highest height that has a precommit certificate. */
byte chainHeight;
byte committedHeights[PEER_COUNT];
/* Whether the peer has precommitted chainHeight + 1. */
bool hasPrecommitted[PEER_COUNT];
bool hasReplied[PEER_COUNT];
byte maxReplyHeight;
byte fenceHeight;
/* The highest height that the subject ever signed, whether or not it is recorded. */
byte signedHeight;

#define FIRST_MEMBER(height) ((height) < transitionHeight -> 0 : 2)
#define IS_MEMBER(peer, height) ((peer) / 2 * 2 == FIRST_MEMBER(height))
/* The power of the correct members whose flag is set, plus that of the Byzantine validator. */
#define PEER_POWER(flags, height) (flags[FIRST_MEMBER(height)] + flags[FIRST_MEMBER(height) + 1] + 1)

#ifdef ACCEPT_STALE_REPLIES
#define ACCEPTS_REPLY (phase != fenced)
#else
#define ACCEPTS_REPLY (phase == collecting)
#endif

proctype runPeer(byte peer) {
end:
	do
	:: d_step { committedHeights[peer] < chainHeight -> committedHeights[peer]++ }
	:: d_step {
		/* The parent's certificate is durable before a vote leaves. */
		committedHeights[peer] == chainHeight && IS_MEMBER(peer, chainHeight + 1) -> hasPrecommitted[peer] = true
	}
	:: d_step {
		ACCEPTS_REPLY ->
		hasReplied[peer] = true;
		maxReplyHeight = (committedHeights[peer] > maxReplyHeight -> committedHeights[peer] : maxReplyHeight)
	}
#ifdef WIPE_SECOND_VALIDATOR
	:: d_step { peer == 0 -> committedHeights[peer] = 0 }
#endif
	od
}

proctype runSubject() {
end:
	do
	:: d_step { phase == voting -> signedHeight = chainHeight + 1 }
	:: d_step { phase == voting -> phase = collecting }
	:: d_step {
		phase == collecting && PEER_POWER(hasReplied, maxReplyHeight + SET_MARGIN) + OWN_REPLY_POWER >= QUORUM ->
		phase = fenced;
		fenceHeight = maxReplyHeight + FENCE_MARGIN;
		assert(signedHeight <= fenceHeight)
	}
	od
}

proctype runByzantineValidator() {
end:
	do
	:: d_step { ACCEPTS_REPLY && maxReplyHeight < chainHeight -> maxReplyHeight++ }
	:: d_step {
		chainHeight < MAX_HEIGHT && PEER_POWER(hasPrecommitted, chainHeight + 1) + (signedHeight > chainHeight) >= QUORUM ->
		chainHeight++;
		hasPrecommitted[FIRST_MEMBER(chainHeight)] = false;
		hasPrecommitted[FIRST_MEMBER(chainHeight) + 1] = false
	}
	od
}

init {
	atomic {
		/* The highest value leaves the set unchanged. */
		select (transitionHeight : 3 .. MAX_HEIGHT + 3);
		run runPeer(0);
		run runPeer(1);
		run runPeer(2);
		run runPeer(3);
		run runSubject();
		run runByzantineValidator()
	}
}
