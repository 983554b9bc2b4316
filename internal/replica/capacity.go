package replica

import (
	"slices"
	"time"

	"nerova.example/ledger/protocol"
)

const (
	// initialBlockLimit and minBlockLimit are transaction counts.
	initialBlockLimit = 48_000
	minBlockLimit     = 2_000
	// minCommitBudget is the time from cutoff to commit that blocks may take
	// even if the block interval is shorter.
	minCommitBudget = 900 * time.Millisecond
	// minAdmissionLimit lets a node that got nothing into a full block try again.
	minAdmissionLimit = 64
)

// capacity adapts this node's blocks, admissions and timeouts to the speed of the network.
type capacity struct {
	// blockLimit is the number of transactions that this node accepts for its block.
	blockLimit int
	// slowHeightCount rises when proposals arrive but do not commit in time.
	slowHeightCount int
}

// updateCapacity steers blockLimit toward the size that commits within the budget.
func (r *Replica) updateCapacity(transactionCount int, commitDuration time.Duration) {
	c := &r.capacity
	budget := max(minCommitBudget, min(r.getBlockInterval(), roundTimeout)*9/10)
	affordableCount := int(int64(transactionCount) * int64(budget) / int64(max(commitDuration, time.Millisecond)))
	if commitDuration > budget {
		c.blockLimit = max(minBlockLimit, c.blockLimit*3/4, min(c.blockLimit, affordableCount))
	} else {
		c.blockLimit = max(c.blockLimit, min(c.blockLimit*9/8, max(affordableCount, initialBlockLimit), protocol.MaxBlockTransactions))
	}
	if c.slowHeightCount > 0 && commitDuration < proposalTimeout+time.Duration(c.slowHeightCount-1)*timeoutIncrement {
		c.slowHeightCount--
	}
}

// recordFailedProposals follows an empty block of a leaderless round. Without
// it, a network too slow for its timeouts would commit only empty blocks.
func (r *Replica) recordFailedProposals() {
	h, c := r.current, &r.capacity
	wasRejected := slices.ContainsFunc(h.candidates, func(block *candidate) bool { return block.err != nil || h.hasDisputes(block.hash) })
	if len(h.proposals) >= 2 && !wasRejected {
		c.slowHeightCount = min(maxTimeoutIncrements, c.slowHeightCount+1)
		c.blockLimit = max(minBlockLimit, c.blockLimit/2)
	}
}

// updateAdmissionLimit refuses excess load early instead of queueing it. While
// full blocks leave this node's transactions behind, it holds only what it can
// expect to commit within about two blocks.
func (r *Replica) updateAdmissionLimit(committedCount, leftBehindCount int) {
	limit := 3 * r.capacity.blockLimit
	if leftBehindCount > committedCount/2 && int(r.head.Header.TransactionCount) >= r.capacity.blockLimit*3/4 {
		limit = max(minAdmissionLimit, 2*committedCount, 3*r.capacity.blockLimit/len(r.current.peers))
	}
	r.config.Pool.SetAdmissionLimit(limit)
}
