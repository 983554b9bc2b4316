package flowcontrol

import (
	"time"

	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/network/effect"
)

const (
	// commitBudget is the time from cutoff to decision that a full block should take.
	commitBudget = 900 * time.Millisecond
	// bareQuorumBudget is added while nearly every live validator is needed. Voting
	// then waits for the farthest one, a delay that smaller blocks would not shorten.
	bareQuorumBudget = 400 * time.Millisecond
	// These are admission limits in shares.
	minQueueShares    = 3
	normalQueueShares = 24
	outageQueueShares = normalQueueShares << 6
)

// SetAdmissionLimit asks the caller to hold at most Count pending transactions.
type SetAdmissionLimit struct{ Count int }

// Commit describes a committed block, and how this node saw it being decided.
type Commit struct {
	// OwnCount of the block's TransactionCount were pending at this node.
	TransactionCount, OwnCount int
	// LeftBehindCount were pending in time for the block, but are not in it.
	LeftBehindCount int
	Round           uint32
	IsLeaderless    bool
	// IsAfterOutage means that the height exceeded the bound on block gaps.
	IsAfterOutage bool
	// DecisionDuration runs from the cutoff, and is zero if this node saw no proposal. ExecutionDuration is local.
	DecisionDuration, ExecutionDuration time.Duration
	// TimeoutExtension is by how much recent slow heights have raised the timeouts.
	TimeoutExtension time.Duration
}

// Controller holds the state from which the limits of one node follow.
type Controller struct {
	current    *peers.View
	estimator  capacityEstimator
	bareQuorum bareQuorumLimit
	// ownCount and totalCount are decaying sums of this node's and of all committed transactions.
	ownCount, totalCount int
	isBacklogged         bool
	queueShares          int
	// unstreamedHeight follows a leaderless block or an outage, so its first proposer has no time to stream.
	unstreamedHeight uint64
}

// NewController returns a Controller with the initial limits. A start may end
// an outage, so it counts as one. BeginHeight must precede any event.
func NewController() *Controller {
	c := &Controller{estimator: capacityEstimator{capacity: initialCapacity}, queueShares: outageQueueShares}
	c.bareQuorum.resetCount(initialCapacity)
	return c
}

// BeginHeight sets the validators that share the next block.
func (c *Controller) BeginHeight(current *peers.View) { c.current = current }

// EnterRound takes each round of the current height. A later round leaves a backlog
// for the next block, which is streamed before a commit shows that voters are missing.
func (c *Controller) EnterRound(round uint32) {
	if round > 0 {
		c.bareQuorum.suspectedHeight = c.current.Height() + 1
	}
}

// HandleFailedRound takes a round that timed out with a quorum
// online, and how many transactions this node had decoded for its block.
func (c *Controller) HandleFailedRound(decodedCount int) { c.estimator.addFailure(decodedCount) }

// HandleCommit takes the block of the current height, and sets the admission limit.
func (c *Controller) HandleCommit(commit Commit) effect.List {
	c.ownCount, c.totalCount = c.ownCount*7/8+commit.OwnCount, c.totalCount*7/8+commit.TransactionCount
	if commit.IsAfterOutage && c.queueShares >= normalQueueShares {
		c.isBacklogged, c.queueShares = true, outageQueueShares
	}
	switch height := c.current.Height(); {
	case commit.IsLeaderless || commit.IsAfterOutage:
		c.unstreamedHeight = height + 1
	case c.isStreamed(height, commit.Round):
		c.updateQueue(commit)
		c.updateCapacity(commit)
	}
	if c.current.HasBareQuorum() {
		c.bareQuorum.suspectedHeight = c.current.Height() + 1
	} else {
		c.bareQuorum.resetCount(c.GetCapacity())
	}
	return effect.List{SetAdmissionLimit{Count: c.computeAdmissionLimit()}}
}

func (c *Controller) updateQueue(commit Commit) {
	c.isBacklogged = c.IsFullBlock(commit.TransactionCount) && commit.LeftBehindCount > commit.OwnCount/4
	if c.isBacklogged || c.queueShares > normalQueueShares {
		c.queueShares = max(c.queueShares/2, minQueueShares)
	} else {
		c.queueShares = min(2*c.queueShares, normalQueueShares)
	}
}

func (c *Controller) updateCapacity(commit Commit) {
	if commit.DecisionDuration <= 0 {
		return
	}
	block := measurement{
		count: commit.TransactionCount, duration: commit.DecisionDuration,
		executionDuration: commit.ExecutionDuration, budget: commitBudget + commit.TimeoutExtension/2,
	}
	if c.current.HasBareQuorum() {
		block.budget += bareQuorumBudget
		c.bareQuorum.addMeasurement(block)
	}
	capacity := c.estimator.capacity
	c.estimator.addLowerBound(block, c.isBacklogged)
	if block.count >= minCapacity/2 {
		c.estimator.addEstimate(block.computeEstimate(block.count >= capacity*9/10))
	} else if capacity < initialCapacity && c.queueShares >= normalQueueShares {
		// A block this small measures no cost, so the capacity returns to its initial value.
		c.estimator.addEstimate(initialCapacity)
	}
}

// isStreamed reports whether the proposer has time to send most of its block before the cutoff.
func (c *Controller) isStreamed(height uint64, round uint32) bool {
	return round == 0 && height != c.unstreamedHeight
}
