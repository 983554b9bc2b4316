/*
 * What the two nodes of one signer may believe without asking the network. takeover.pml shows that the signer alone
 * keeps the ballots of an intact record consistent. This model covers the two rules that the nodes add.
 *
 * A node that has been replaced does not know it, and its copy of the record is then too low. So it answers a
 * handshake only after a request, sent after the Hello arrived, has found it to hold the epoch.
 *
 * A restore from an image of the signer's whole disk is detected only by a handshake, which restore.pml covers. A
 * successor skips its own if either node has completed one under the signer's current nonce.
 */

#define MAX_HEIGHT 3
#define MAX_EPOCH 3
#define MAX_NONCE 3
#define NO_HELLO 0
#define HELLO_ARRIVED 1
#define HELLO_CONFIRMED 2

typedef Node {
	/* These are zero for a standby. */
	byte nonce;
	byte epoch;
	byte recordHeight;
	bool hasCompletedHandshake;
	bool wasConfirmed;
	byte hello;
	/* Unknown to the node: the height that the key had signed when the Hello arrived. */
	byte helloBound
}

byte nonce = 1;
byte epoch;
byte holder;
byte recordHeight;
byte savedHeight;
/* The nonce in the notes of both nodes. */
byte confirmedNonce;
byte signedHeight;
Node nodes[2];

#define node nodes[_pid]
#define HOLDS_EPOCH (node.nonce == nonce && node.epoch == epoch && holder == _pid)
#ifdef CONFIRMATION_IGNORES_EPOCH
#define IS_CONFIRMED (node.nonce == nonce)
#else
#define IS_CONFIRMED HOLDS_EPOCH
#endif
#if defined(REPLY_WITHOUT_CONFIRMATION)
#define MAY_REPLY (node.hello != NO_HELLO)
#elif defined(CONFIRMATION_PRECEDES_HELLO)
#define MAY_REPLY (node.hello != NO_HELLO && node.wasConfirmed)
#else
#define MAY_REPLY (node.hello == HELLO_CONFIRMED)
#endif
#ifdef HANDSHAKE_OUTLIVES_NONCE
#define SKIPS_HANDSHAKE (confirmedNonce != 0)
#else
#define SKIPS_HANDSHAKE (confirmedNonce == nonce)
#endif

active [2] proctype runNode() {
end:
	do
	/* Each grant begins a new replica, for any reason and at any time. */
	:: d_step { epoch < MAX_EPOCH ->
		epoch++;
		holder = _pid;
		node.nonce = nonce;
		node.epoch = epoch;
		node.recordHeight = recordHeight;
		node.hasCompletedHandshake = SKIPS_HANDSHAKE;
		node.wasConfirmed = false;
		node.hello = NO_HELLO
	}
	/* The handshake finds the record intact, or stores a fence, which needs the epoch. */
	:: d_step { node.nonce != 0 && !node.hasCompletedHandshake && (node.recordHeight >= signedHeight || HOLDS_EPOCH) ->
		recordHeight = (HOLDS_EPOCH -> signedHeight : recordHeight);
		node.recordHeight = (HOLDS_EPOCH -> recordHeight : node.recordHeight);
		node.hasCompletedHandshake = true;
		confirmedNonce = node.nonce
	}
	:: d_step { node.hasCompletedHandshake && HOLDS_EPOCH && recordHeight < MAX_HEIGHT ->
		recordHeight++;
		assert(recordHeight > signedHeight);
		signedHeight = recordHeight;
		node.recordHeight = recordHeight
	}
	:: d_step { node.nonce != 0 && node.hello == NO_HELLO -> node.hello = HELLO_ARRIVED; node.helloBound = signedHeight }
	:: d_step { IS_CONFIRMED -> node.wasConfirmed = true; node.hello = (node.hello == NO_HELLO -> NO_HELLO : HELLO_CONFIRMED) }
	:: d_step { node.hasCompletedHandshake && MAY_REPLY ->
		assert(node.recordHeight >= node.helloBound);
		node.hello = NO_HELLO;
		node.helloBound = 0
	}
	od
}

active proctype runSigner() {
end:
	do
	:: savedHeight = recordHeight
	:: d_step { nonce < MAX_NONCE -> nonce++; epoch = 0 }
	:: d_step { nonce < MAX_NONCE -> nonce++; epoch = 0; recordHeight = savedHeight }
	od
}
