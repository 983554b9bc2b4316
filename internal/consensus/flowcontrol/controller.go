// Package flowcontrol adapts every limit on the flow of transactions to the speed
// of the network: how many a node admits, forwards and accepts for its block.
package flowcontrol

import (
	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/network/effect"
)

const (
	// initialBlockLimit and minBlockLimit are transaction counts.
	initialBlockLimit = 24_000
	minBlockLimit     = 500
	// laterRoundDivisor reduces the limits of a later round. It has no time
	// to stream its block, so all of the work follows its cutoff.
	laterRoundDivisor = 5
	// minAdmissionLimit applies to a node with no transaction in recent full blocks.
	minAdmissionLimit = 64
)

// SetAdmissionLimit asks the caller to hold at most Count pending transactions.
type SetAdmissionLimit struct{ Count int }

// Commit describes a committed block in transaction counts.
type Commit struct {
	// OwnCount of the block's TransactionCount were pending at this node.
	TransactionCount, OwnCount int
	// LeftBehindCount were pending in time for the block, but are not in it.
	LeftBehindCount int
	IsLeaderless    bool
}

// Controller holds the limits of one node, as transaction counts.
type Controller struct {
	current *peers.View
	// blockLimit is what this node accepts for its block in round 0.
	blockLimit int
	estimates  []int
	// congestedCount is the number of consecutive blocks without capacity for this node's transactions.
	congestedCount int
	// ownCount and totalCount are decaying sums of this node's and of all committed transactions.
	ownCount, totalCount int
}

// NewController returns a Controller with the initial limits. BeginHeight must precede any event.
func NewController() *Controller { return &Controller{blockLimit: initialBlockLimit} }

// BeginHeight sets the validators that share the next block.
func (c *Controller) BeginHeight(current *peers.View) { c.current = current }

// GetBlockLimit returns what this node accepts for its block in round, apart from the reserved counts.
func (c *Controller) GetBlockLimit(round uint32) int { return scaleToRound(c.blockLimit, round) }

// GetReservedCount returns what each of senderCount senders may supply even to a full block.
func (c *Controller) GetReservedCount(round uint32, senderCount int) int {
	return max(1, c.GetBlockLimit(round)/(4*senderCount))
}

// GetMaxBlockCount returns the block limit plus the reserved counts of all senders.
func (c *Controller) GetMaxBlockCount() int { return c.blockLimit * 5 / 4 }

// GetForwardLimit bounds what this node sends to the proposer of round without a
// credit. Under a backlog every node could fill a block, and together they would
// saturate each proposer in turn, so that the backlog never ends.
func (c *Controller) GetForwardLimit(round uint32) int {
	limit := c.computeShareCount()
	if c.congestedCount == 0 {
		limit = min(c.blockLimit, 2*limit)
	}
	return max(1, scaleToRound(limit, round))
}

func scaleToRound(limit int, round uint32) int {
	if round > 0 {
		return limit / laterRoundDivisor
	}
	return limit
}

// IsFullBlock reports whether another proposer's block of transactionCount may have been at its limit.
func (c *Controller) IsFullBlock(transactionCount int) bool {
	return transactionCount >= c.blockLimit/2
}

// HandleCommit sets the admission limit, which refuses excess load early instead of
// queueing it. While full blocks leave this node's transactions behind, it holds twelve,
// then six, then three blocks' worth of its share. The first steps absorb the backlog
// of a failed round without a refusal.
func (c *Controller) HandleCommit(commit Commit) effect.List {
	c.ownCount, c.totalCount = c.ownCount*7/8+commit.OwnCount, c.totalCount*7/8+commit.TransactionCount
	if (c.IsFullBlock(commit.TransactionCount) || commit.IsLeaderless) && commit.LeftBehindCount > commit.OwnCount/4 {
		c.congestedCount = min(c.congestedCount+1, 3)
	} else {
		c.congestedCount = max(c.congestedCount-1, 0)
	}
	limit := 3 * max(c.blockLimit, initialBlockLimit/2)
	if c.congestedCount > 0 {
		limit = min(limit, max(minAdmissionLimit, c.computeShareCount()*24>>c.congestedCount))
	}
	return effect.List{SetAdmissionLimit{Count: limit}}
}

// computeShareCount returns how many transactions of a full block this node can
// expect to supply: its recent share, and at least an equal one.
func (c *Controller) computeShareCount() int {
	voterCount := 0
	for index := range c.current.Len() {
		if c.current.HasVotedAtParent(index) {
			voterCount++
		}
	}
	voterCount = max(voterCount, c.current.Len()*2/3, 1)
	return max(c.blockLimit*c.ownCount/(c.totalCount+1), c.blockLimit/voterCount+1)
}
