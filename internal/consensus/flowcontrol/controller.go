package flowcontrol

import (
	"time"

	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/network/effect"
)

// SetAdmissionLimit asks the caller to hold at most Units of pending transactions.
type SetAdmissionLimit struct{ Units int }

// Commit describes a committed block, and how this node saw it being decided.
type Commit struct {
	// OwnUnits of the block's Units were pending at this node.
	Units, OwnUnits int
	// LeftBehindUnits were pending in time for the block, but are not in it.
	LeftBehindUnits int
	IsLeaderless    bool
	// IsAfterOutage means that the height exceeded the bound on block gaps.
	IsAfterOutage bool
	// DecisionDuration runs from the cutoff, and is zero if this node saw no proposal. ExecutionDuration is local.
	DecisionDuration, ExecutionDuration time.Duration
}

// Controller holds the state from which the limits of one node follow.
type Controller struct {
	current   *peers.View
	estimator capacityEstimator
	// linkCapacity is what the uplink carries in one block interval.
	linkCapacity int
	// roundLimit bounds the block of a later round of the current height.
	roundLimit int
	// retryLimit bounds every block from a round that its voters or this node's block failed until a proposer's block commits.
	retryLimit int
	// committedUnits is the size of the largest recent block. It decays with each block and each failed round.
	committedUnits int
	// ownUnits and totalUnits are decaying sums of this node's and of all committed transactions.
	ownUnits, totalUnits int
	// backlogLevel rises with each full block that leaves this node's transactions behind, and falls with any other.
	backlogLevel int
	// hasBacklog means that the last block left them behind, full or not: a saturated link makes blocks small.
	hasBacklog bool
	// isOverloaded is set when backlogLevel exceeds burstBacklogLevel, or this node's backlog alone
	// exceeds a block. It is cleared when backlogLevel reaches zero.
	isOverloaded bool
}

// NewController returns a Controller with the initial limits. BeginHeight must precede any event.
func NewController() *Controller {
	return &Controller{estimator: newCapacityEstimator(), linkCapacity: unlimited, retryLimit: unlimited}
}

// BeginHeight sets the validators that share the next block.
func (c *Controller) BeginHeight(current *peers.View) { c.current, c.roundLimit = current, unlimited }

// EnterRound takes the time from the cutoff of a later round until it must have committed.
func (c *Controller) EnterRound(timeLeft time.Duration) {
	capacity, workTime := min(c.GetCapacity(), initialCapacity), min(timeLeft, time.Minute)-laterRoundDelay
	c.roundLimit = max(minCapacity, capacity/5, int(time.Duration(capacity)*workTime/unstreamedWorkTime))
}

// HandleFailedRound takes a round that timed out although its proposer and a quorum were online,
// and the units of its block. hasHalfPrevoted means that the round lacked only slow voters.
func (c *Controller) HandleFailedRound(units int, hasHalfPrevoted bool) {
	c.committedUnits = c.committedUnits * 3 / 4
	c.estimator.addFailure(units, hasHalfPrevoted)
	if hasHalfPrevoted {
		c.LimitRetry(units)
	}
}

// HandleFailedOwnBlock follows HandleFailedRound if this node proposed the block, and half of the power prevoted it.
// No faulty proposer explains that failure, and on a slow link its cost per unit can exceed the range of the filter.
func (c *Controller) HandleFailedOwnBlock(units int) {
	c.estimator.restartBelow(units)
	c.retryLimit = min(c.retryLimit, max(minOwnRetryLimit, units/retryDivisor))
}

// LimitRetry shrinks this node's blocks after a block of failedUnits timed out. Its proposer or its voters
// may be arbitrarily slow, and there is time for only one more block within the bound on block gaps.
func (c *Controller) LimitRetry(failedUnits int) {
	c.retryLimit = min(c.retryLimit, max(minCapacity, failedUnits/retryDivisor))
}

// HandleCommit takes the block of the current height, and sets the admission limit.
func (c *Controller) HandleCommit(commit Commit) effect.List {
	c.ownUnits, c.totalUnits = c.ownUnits*7/8+commit.OwnUnits, c.totalUnits*7/8+commit.Units
	if !commit.IsLeaderless && !commit.IsAfterOutage {
		c.hasBacklog = commit.LeftBehindUnits > commit.OwnUnits/4
		c.committedUnits = max(c.committedUnits*7/8, commit.Units)
		// Another proposer may have a lower capacity, or be too busy to fill its block.
		if isFull := commit.Units+commit.LeftBehindUnits >= c.GetCapacity()/2; isFull && c.hasBacklog {
			c.backlogLevel = min(c.backlogLevel+1, maxBacklogLevel)
		} else {
			c.backlogLevel = max(c.backlogLevel-1, 0)
		}
		// The work on the block of a later round may have been done in an earlier one.
		if commit.DecisionDuration > 0 && c.roundLimit == unlimited {
			// Late batches alone leave much less behind than a higher capacity would take.
			exceedsShare := c.hasBacklog && commit.LeftBehindUnits > c.computeShare(c.GetCapacity())/2
			c.estimator.addBlock(commit, exceedsShare || c.backlogLevel > 0)
		}
	}
	exceedsBlock := !commit.IsAfterOutage && commit.LeftBehindUnits > max(c.GetCapacity(), initialCapacity)
	c.isOverloaded = exceedsBlock || c.backlogLevel > burstBacklogLevel || (c.isOverloaded && c.backlogLevel > 0)
	if !commit.IsLeaderless || commit.IsAfterOutage {
		c.retryLimit = unlimited
	}
	return effect.List{SetAdmissionLimit{Units: c.computeAdmissionLimit()}}
}
