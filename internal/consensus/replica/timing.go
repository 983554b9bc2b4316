package replica

import (
	"time"

	"nerova.example/ledger/internal/consensus/peers"
)

const (
	// proposerBudget, added to the block interval, is the time from a commit until the leaderless round
	// of the next height at the latest. With 1 s blocks that leaves this round 1 s of the promised 5 s.
	proposerBudget = 3 * time.Second
	// proposalTimeout ends a round in which no proposal arrives, and
	// roundTimeout any other. Both run from the time that the proposal is due.
	proposalTimeout = 800 * time.Millisecond
	roundTimeout    = 1300 * time.Millisecond
	// firstRoundAllowance extends roundTimeout in round 0. With a bare quorum the
	// slowest validator decides, and a later round would need it just the same.
	firstRoundAllowance = 400 * time.Millisecond
	// nearQuorumAllowance extends a round while only the last few votes are missing.
	nearQuorumAllowance = 800 * time.Millisecond
	// timeoutIncrement extends a round that can still commit, once for each leaderless
	// round that failed and for each recent height whose proposals were too slow.
	timeoutIncrement     = 500 * time.Millisecond
	maxTimeoutIncrements = 40
	// timeoutGrace is how long after a round opens the timeouts of the previous
	// round still make their senders eligible to propose.
	timeoutGrace = 120 * time.Millisecond
	// collectionDelay lets the proposer of a later round receive transactions.
	collectionDelay = timeoutGrace + 230*time.Millisecond
	// maxProposalDelay bounds how long before a proposal's arrival its cutoff is
	// assumed to have been, whatever the wall clocks say.
	maxProposalDelay = 450 * time.Millisecond

	// pullInterval separates the requests for a missing segment, body or result.
	pullInterval = 250 * time.Millisecond
	// resendInterval separates repetitions of own votes while a round is stalled.
	resendInterval = time.Second
	// maxTimerDelay is the longest time between two calls of Advance.
	maxTimerDelay = 200 * time.Millisecond
)

// isDue reports whether deadline has passed. If not, it arranges a call of
// Advance at that time, so a deadline needs no timer of its own.
func (r *Replica) isDue(deadline time.Duration) bool {
	if r.environment.Now() >= deadline {
		return true
	}
	if deadline < r.timerDeadline {
		r.timerDeadline = deadline
		r.environment.SetTimer(deadline)
	}
	return false
}

func (r *Replica) getBlockInterval() time.Duration {
	return time.Duration(r.head.System.Parameters.BlockIntervalMs) * time.Millisecond
}

func (r *Replica) observeSince(stage Stage, startedAt time.Duration) {
	r.observer.ObserveStage(stage, r.environment.Now()-startedAt)
}

func (r *Replica) now() time.Duration { return r.environment.Now() }

// wakeAt arranges a call of Advance at deadline or earlier.
func (r *Replica) wakeAt(deadline time.Duration) {
	if deadline < r.timerDeadline {
		r.timerDeadline = deadline
		r.environment.SetTimer(deadline)
	}
}

// requestAdvance arranges a call of Advance after the current event.
func (r *Replica) requestAdvance() { r.wakeAt(r.now()) }

func (r *Replica) computeBlockAge(blockTimeMs uint64) time.Duration {
	return peers.ComputeBlockAge(r.environment.WallTimeMs(), blockTimeMs)
}
