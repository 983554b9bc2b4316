// Package consensus decides one block per height. It takes verified events and
// returns effects, and has no goroutine, clock, socket or file.
//
// The protocol is Tendermint's two voting phases and locking rule, with
// timeout votes in place of nil votes. Code and tests cite these rules:
//
//	R1  Prevote at most once per round, for a valid block that is endorsed in
//	    the round or has a prevote certificate of the round.
//	R2  A locked validator prevotes another block only if that block has a
//	    prevote certificate from a later round than the lock. A prevote certificate
//	    or lock is void once its block is known to have another parent than the head.
//	R3  On a prevote certificate of the current round for a valid block, lock
//	    the block and precommit it.
//	R4  A precommit certificate of any round commits its block.
//	R5  After its own timeout a validator signs nothing more in that round, so
//	    the certificate that its timeout carries is at least its lock.
//	R6  A timeout counts for its round and all earlier ones. Join the timeouts
//	    of more than one third of power.
//	R7  Timeouts of a quorum open the next round. A prevote certificate opens
//	    its own round.
//	R8  Before the parent commits, vote only by R1 in round 0, for a child of
//	    the block that was precommitted in round 0. That prevote uses up its
//	    step, whichever parent commits.
//
// Safety rests on R1 to R4 and R8 alone. Which block is endorsed, and when a round
// times out, are the caller's policy and affect only progress.
package consensus
