/*
 * One signer that two nodes share, at two overlapping heights. Either node may be active, paused
 * or far behind, and the signer may crash or return to a backup. The other validators are left
 * out: any certificate may exist, and any reply may have reached the network.
 *
 * The signatures must be those of one correct validator, which is what the other models assume
 * of it: within a height their steps ascend, so none conflicts, and each prevote obeys the latest lock.
 *
 * The signer checks both, for which a prevote's request names the round of the block's
 * certificate. Safety then needs no epoch. With NODE_CHECKS_LOCK, the node that holds the latest
 * epoch applies the lock that the grant returned, which is safe only without images and backups.
 *
 * A signer that detects its restore signs again after a fence from either node. The request can be
 * late or repeated, so the signer accepts only the fence of a handshake that began after the restore.
 * The signer's nonce implements that: a node begins a new replica, with a new Hello, whenever it changes.
 *
 * A standby may ask for the epoch at any time, so no rule of its takeover appears here. standby.pml covers what the nodes tell their peers.
 */

#define ROUND_COUNT 3
#define BLOCK_COUNT 2
#define PARENT 0
#define CHILD 1
#define PROPOSAL 1
#define PREVOTE 2
#define PRECOMMIT 3
#define TIMEOUT 4
#define MAX_EPOCH 3

/* A step numbers a round and a vote type, in signing order. Step 0 and lock 0 mean none. */
#define STEP(round, type) ((round) * 4 + (type))
#define LOCK(round, block) (((round) + 1) * BLOCK_COUNT + (block))
#define EARLY_STEP STEP(0, PREVOTE)
#define LAST_STEP STEP(ROUND_COUNT - 1, TIMEOUT)

typedef Record {
	byte height;
	byte step;
	byte lock;
	/* The step of the last early ballot. */
	byte earlyStep;
	byte epoch
}

typedef Node {
	byte epoch;
	byte height;
	byte lock
}

Record record;
/* The record on the disk after a crash or a restore. */
Record savedRecord;
bool hasSavedRecord;
bool isFenced;
Node nodes[2];
Node nodeImage;
/* The lock and the height that a grant has read before it takes effect. */
Node pendingGrant;
/* The fence that a node has computed and may send at any later time, and whether its handshake followed the last restore. */
bool hasPendingFence;
byte pendingFencedStep;
bool isPendingFenceFresh;

/* Unknown to the signer: what the key has signed at each height. */
byte signedSteps[2];
byte signedLocks[2];

/* The request that is being handled. */
byte requestNode;
byte requestHeight;
byte requestRound;
byte requestType;
byte requestBlock;
/* The number of rounds up to the block's latest prevote certificate. */
byte requestCertifiedRounds;
bool isRequestEarly;

#define requester nodes[requestNode]
#define REQUEST_STEP STEP(requestRound, requestType)
#define PERMITS(lock) (requestType != PREVOTE || (lock) == 0 || (lock) % BLOCK_COUNT == requestBlock || \
	requestCertifiedRounds > (lock) / BLOCK_COUNT)

#if !defined(NODE_CHECKS_LOCK)
#define IS_AUTHORIZED true
#elif defined(IGNORE_EPOCH)
#define IS_AUTHORIZED (requester.epoch > 0)
#else
#define IS_AUTHORIZED (requester.epoch > 0 && requester.epoch == record.epoch)
#endif
#if defined(NODE_CHECKS_LOCK) || defined(IGNORE_LOCK)
#define SIGNER_PERMITS true
#else
#define SIGNER_PERMITS PERMITS(record.lock)
#endif

/*
 * The mark lies outside backups, and names what has been signed. Signing order is not ballot order, because
 * ballots of the parent follow an early one. So the mark has a step for each of the two heights. A peer
 * that returns the last vote of both heights in its handshake reply is the same detector.
 */
#define RECORDED_STEP(target) \
	(record.height == (target) -> record.step : ((target) == CHILD -> record.earlyStep : 0))
#define COVERS_CHILD (RECORDED_STEP(CHILD) >= signedSteps[CHILD])
#define COVERS_PARENT (record.height == CHILD || record.step >= signedSteps[PARENT])
#if defined(MARK_HOLDS_HIGHEST_BALLOT)
#define COVERS_MARK (signedSteps[CHILD] > 0 -> COVERS_CHILD : COVERS_PARENT)
#elif defined(MARK_IGNORES_EARLY_BALLOT)
#define COVERS_MARK (COVERS_PARENT && (signedSteps[CHILD] <= EARLY_STEP || COVERS_CHILD))
#elif defined(MARK_IGNORES_EARLY_TYPE)
#define COVERS_MARK (COVERS_PARENT && (COVERS_CHILD || (record.earlyStep > 0 && signedSteps[CHILD] <= EARLY_STEP)))
#else
#define COVERS_MARK (COVERS_PARENT && COVERS_CHILD)
#endif

inline copyRecord(target, source) {
	target.height = source.height;
	target.step = source.step;
	target.lock = source.lock;
	target.earlyStep = source.earlyStep;
	target.epoch = source.epoch
}

inline copyNode(target, source) {
	target.epoch = source.epoch;
	target.height = source.height;
	target.lock = source.lock
}

hidden byte isAscending;
hidden byte obeysLock;

inline releaseSignature() {
	isAscending = REQUEST_STEP > signedSteps[requestHeight];
	assert(isAscending);
	obeysLock = PERMITS(signedLocks[requestHeight]);
	assert(obeysLock);
	signedSteps[requestHeight] = REQUEST_STEP;
	signedLocks[requestHeight] = (requestType == PRECOMMIT -> LOCK(requestRound, requestBlock) : signedLocks[requestHeight])
}

/* A repeated request gets the same signature and changes nothing, so it is left out. */
inline signEarlyBallot() {
	if
	:: record.height == PARENT && record.lock > 0 && REQUEST_STEP > record.earlyStep ->
		record.earlyStep = REQUEST_STEP;
#ifdef EARLY_BALLOT_CLEARS_LOCK
		record.lock = 0;
#endif
		releaseSignature()
	:: else
	fi
}

inline signBallot() {
	if
	:: requestHeight > record.height ->
		record.height = CHILD;
#ifdef DROP_EARLY_BALLOT_AT_COMMIT
		record.step = 0;
#else
		record.step = record.earlyStep;
#endif
		record.lock = 0;
		record.earlyStep = 0
	:: else
	fi;
	if
	:: requestHeight == record.height && REQUEST_STEP > record.step && SIGNER_PERMITS ->
		record.step = REQUEST_STEP;
		record.lock = (requestType == PRECOMMIT -> LOCK(requestRound, requestBlock) : record.lock);
		releaseSignature()
	:: else
	fi
}

inline handleRequest() {
	if
	:: IS_AUTHORIZED && isRequestEarly -> signEarlyBallot()
	:: IS_AUTHORIZED && !isRequestEarly -> signBallot()
	:: else
	fi
}

/* A node takes its lock before it sends the precommit, so a lost reply cannot hide it. */
inline sendRequest() {
#ifdef NODE_CHECKS_LOCK
	if
	:: !isRequestEarly && requestHeight > requester.height -> requester.height = CHILD; requester.lock = 0
	:: else
	fi;
	/* A lock is a certificate, even if the signer refused its precommit. */
	if
	:: requester.lock % BLOCK_COUNT == requestBlock && requester.lock / BLOCK_COUNT > requestCertifiedRounds && !isRequestEarly ->
		requestCertifiedRounds = requester.lock / BLOCK_COUNT
	:: else
	fi;
	if
	:: isRequestEarly || (requestHeight == requester.height && PERMITS(requester.lock) &&
		(requestType != PRECOMMIT || LOCK(requestRound, 0) > requester.lock)) ->
		requester.lock = (requestType == PRECOMMIT -> LOCK(requestRound, requestBlock) : requester.lock);
		handleRequest()
	:: else
	fi
#else
	handleRequest()
#endif
}

inline chooseRequest() {
	select (requestNode : 0 .. 1);
	select (requestBlock : 0 .. 1);
	if
	:: isRequestEarly = true; requestHeight = CHILD; select (requestType : PROPOSAL .. PREVOTE)
	:: select (requestHeight : 0 .. 1);
		select (requestRound : 0 .. ROUND_COUNT - 1);
		select (requestType : PROPOSAL .. TIMEOUT);
		select (requestCertifiedRounds : 0 .. ROUND_COUNT)
	fi
}

inline clearRequest() {
	requestNode = 0;
	requestHeight = 0;
	requestRound = 0;
	requestType = 0;
	requestBlock = 0;
	requestCertifiedRounds = 0;
	isRequestEarly = false
}

inline readGrant() {
	pendingGrant.height = record.height;
#ifndef GRANT_OMITS_LOCK
	pendingGrant.lock = record.lock;
#endif
	skip
}

inline grantEpoch(index) {
#ifndef GRANT_READS_BEFORE_REVOKING
	readGrant();
#endif
	record.epoch++;
	pendingGrant.epoch = record.epoch;
	copyNode(nodes[index], pendingGrant);
	pendingGrant.epoch = 0;
	pendingGrant.height = 0;
	pendingGrant.lock = 0
}

/*
 * fence.pml shows that a handshake bounds what was signed before it began. This is the lowest such fence, as the last
 * step of the child that it forbids: a fence at the parent includes the early ballots, and step 0 forbids nothing.
 */
inline computeFence() {
	pendingFencedStep = (signedSteps[CHILD] > EARLY_STEP -> LAST_STEP : (signedSteps[PARENT] + signedSteps[CHILD] > 0 -> EARLY_STEP : 0));
	hasPendingFence = true;
	isPendingFenceFresh = true
}

inline storeFence() {
	if
	:: pendingFencedStep > 0 && record.height == PARENT ->
		record.height = CHILD;
		record.step = 0;
		record.lock = 0;
		record.earlyStep = 0
	:: else
	fi;
	record.step = (record.step > pendingFencedStep -> record.step : pendingFencedStep);
	isFenced = false
}

#ifdef ACCEPT_EARLIER_FENCE
#define ACCEPTS_FENCE hasPendingFence
#else
#define ACCEPTS_FENCE (hasPendingFence && isPendingFenceFresh)
#endif

#if defined(NODE_CHECKS_LOCK) && !defined(SIGNER_BACKUP)
#define CAN_BACK_UP false
#else
#define CAN_BACK_UP true
#endif

active proctype runSignerAndNodes() {
end:
	do
	:: atomic { !isFenced -> chooseRequest(); d_step { sendRequest(); clearRequest() } }
#ifdef NODE_CHECKS_LOCK
	:: d_step { record.epoch < MAX_EPOCH -> grantEpoch(0) }
	:: d_step { record.epoch < MAX_EPOCH -> grantEpoch(1) }
#endif
#ifdef GRANT_READS_BEFORE_REVOKING
	:: d_step { readGrant() }
#endif
#ifdef NODE_IMAGE
	/* The image of a running machine includes its memory, and so its epoch. */
	:: d_step { copyNode(nodeImage, nodes[0]) }
	:: d_step { copyNode(nodes[0], nodeImage) }
#endif
	:: d_step { CAN_BACK_UP && !isFenced -> copyRecord(savedRecord, record); hasSavedRecord = true }
	:: d_step { hasSavedRecord && !isFenced -> copyRecord(record, savedRecord); isFenced = !COVERS_MARK; isPendingFenceFresh = false }
	:: d_step { isFenced -> computeFence() }
	:: d_step { isFenced && ACCEPTS_FENCE -> storeFence() }
#ifdef REPLY_BEFORE_SYNC
	/* A power loss then drops the last writes of the record and of the mark. */
	:: d_step { hasSavedRecord && !isFenced -> copyRecord(record, savedRecord) }
#endif
	od
}
