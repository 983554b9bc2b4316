package replica

import (
	"slices"
	"time"

	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/protocol"
)

const (
	// initialBlockLimit and minBlockLimit are transaction counts.
	initialBlockLimit = 24_000
	minBlockLimit     = 500
	// maxExtrapolatedLimit is the highest limit that a much smaller block can justify.
	maxExtrapolatedLimit = 38_000
	// commitBudget is the time from cutoff to decision that a full block should take.
	commitBudget = 900 * time.Millisecond
	// bareQuorumBudget is added while nearly every live validator is needed. Voting
	// then waits for the farthest one, a delay that smaller blocks would not shorten.
	bareQuorumBudget = 400 * time.Millisecond
	// estimateWindow is the number of blocks whose median sets the block limit,
	// so that one slow proposer does not shrink the next block.
	estimateWindow = 3
	// minAdmissionLimit applies to a node with no transaction in recent full blocks.
	minAdmissionLimit = 64
)

// capacity adapts this node's blocks, admissions and timeouts to the speed of the network.
type capacity struct {
	// blockLimit is the number of transactions that this node accepts for its block.
	blockLimit int
	estimates  []int
	// slowHeightCount rises when proposals arrive but do not commit in time.
	slowHeightCount int
	// congestedCount is the number of consecutive blocks without capacity for this node's transactions.
	congestedCount int
	// ownCount and totalCount are decaying sums of this node's and of all committed transactions.
	ownCount, totalCount int
}

// updateCapacity estimates from one block how many transactions fit in the
// budget. Most of a small block's duration is network delay, so the unused budget is
// converted at the local cost per transaction, doubled for the work around execution.
func (r *Replica) updateCapacity(executed *chain.Executed, decisionDuration time.Duration) {
	c := &r.capacity
	if c.slowHeightCount > 0 && decisionDuration < proposalTimeout+time.Duration(c.slowHeightCount-1)*timeoutIncrement {
		c.slowHeightCount--
	}
	count := len(executed.Transactions)
	if count < minBlockLimit/2 {
		// A block this small measures nothing, so the limit drifts back to its initial value.
		if c.blockLimit < initialBlockLimit && c.congestedCount == 0 {
			c.addEstimate(min(c.blockLimit*5/4, initialBlockLimit))
		}
		return
	}
	const minCost = 5 * time.Microsecond
	budget := commitBudget + time.Duration(c.slowHeightCount)*timeoutIncrement/2
	if r.current.HasBareQuorum() {
		budget += bareQuorumBudget
	}
	// A full block exceeds the limit by the senders' reserved shares, and so will the next.
	isFull := count >= c.blockLimit*9/10
	if isFull {
		count = max(min(count, c.blockLimit), count*4/5)
	}
	if decisionDuration > budget {
		c.addEstimate(int(time.Duration(count) * budget / decisionDuration))
		return
	}
	// The duration rises steeply once the cores saturate, and no smaller block shows
	// where that is. So under a backlog the limit approaches it in shrinking steps.
	spare, maxCount := budget-decisionDuration, max(maxExtrapolatedLimit, 2*count)
	if isFull {
		sparePercent := int(100 * spare / budget)
		growthPercent := max(sparePercent/4, sparePercent*sparePercent*sparePercent/10_000)
		maxCount = max(min(2*count, maxExtrapolatedLimit), count+count*growthPercent/100)
	}
	cost := 2 * max(minCost, r.current.executionDuration/time.Duration(count))
	c.addEstimate(min(count+int(spare/cost), maxCount))
}

func (c *capacity) addEstimate(count int) {
	c.estimates = append(c.estimates[max(0, len(c.estimates)+1-estimateWindow):], count)
	median := slices.Sorted(slices.Values(c.estimates))[(len(c.estimates)-1)/2]
	c.blockLimit = min(max(median, minBlockLimit), c.blockLimit*3/2, protocol.MaxBlockTransactions*4/5)
}

// getMaxBlockCount returns the block limit plus the shares reserved for each sender.
func (c *capacity) getMaxBlockCount() int { return c.blockLimit * 5 / 4 }

// getRoundDivisor returns the fraction of the block limit that applies at heightNumber. A later
// round has no time to stream its block, so all of the work follows its cutoff.
func (r *Replica) getRoundDivisor(heightNumber uint64) int {
	if heightNumber == r.current.Height() && r.current.machine.Round() > 0 {
		return 5
	}
	return 1
}

// recordFailedRound shrinks the next block below one that did not commit in
// time. The backlog of a failed round would otherwise make it larger. The round may
// have failed for another reason, so one failure leaves at least a quarter of the limit.
func (r *Replica) recordFailedRound() {
	c, count := &r.capacity, r.current.round.transactionCount
	if count >= minBlockLimit && !r.current.hasRejection() {
		c.estimates = nil
		c.blockLimit = max(minBlockLimit, c.blockLimit/4, min(count*3/4, c.blockLimit/2))
	}
}

// recordFailedProposals follows an empty block of a leaderless round. Without
// it, a network too slow for its timeouts would commit only empty blocks. Longer
// timeouts delay the next round, so they come only once blocks cannot shrink much more.
func (r *Replica) recordFailedProposals() {
	if h, c := r.current, &r.capacity; h.hasAttempt && h.lastAttemptCount <= 4*minBlockLimit && !h.hasRejection() && h.hasAvailableQuorum() {
		c.slowHeightCount = min(maxTimeoutIncrements, c.slowHeightCount+1)
	}
}

// hasAvailableQuorum reports whether a quorum took part in the first round, disputed nothing and offers
// to propose. A validator with a wrong clock withdraws that offer. No timeout makes it or a disputer prevote.
func (h *height) hasAvailableQuorum() bool {
	return h.Validators().IsQuorum(h.SumPower(func(index int) bool {
		return h.IsAvailable(index) && h.machine.HasTimedOut(index, 0) && len(h.disputes[index]) == 0
	}))
}

// hasRejection reports whether a block failed for its contents, not for its speed.
func (h *height) hasRejection() bool {
	return slices.ContainsFunc(h.candidates, func(block *candidate) bool { return block.err != nil || h.hasDisputes(block.hash) })
}

// computeShareCount returns how many transactions of a full block this node can
// expect to supply: its recent share, and at least an equal one.
func (r *Replica) computeShareCount() int {
	c, voterCount := &r.capacity, 0
	for index := range r.current.peers {
		if r.current.HasVotedAtParent(index) {
			voterCount++
		}
	}
	voterCount = max(voterCount, len(r.current.peers)*2/3, 1)
	return max(c.blockLimit*c.ownCount/(c.totalCount+1), c.blockLimit/voterCount+1)
}

// computeForwardAllowance bounds what this node sends to one proposer without a
// credit. Under a backlog every node could fill a block, and together they would
// saturate each proposer in turn, so that the backlog never ends.
func (r *Replica) computeForwardAllowance() int {
	if r.capacity.congestedCount == 0 {
		return min(r.capacity.blockLimit, 2*r.computeShareCount())
	}
	return r.computeShareCount()
}

// updateAdmissionLimit refuses excess load early instead of queueing it. While
// full blocks leave this node's transactions behind, it holds twelve, then six,
// then three blocks' worth of its share. The first steps absorb the backlog of a
// failed round without a refusal.
func (r *Replica) updateAdmissionLimit(committedCount, leftBehindCount int) {
	c, header := &r.capacity, r.head.Header
	c.ownCount, c.totalCount = c.ownCount*7/8+committedCount, c.totalCount*7/8+int(header.TransactionCount)
	isFull := int(header.TransactionCount) >= c.blockLimit/2 || header.ProposerIndex == protocol.NoProposer
	if isFull && leftBehindCount > committedCount/4 {
		c.congestedCount = min(c.congestedCount+1, 3)
	} else {
		c.congestedCount = max(c.congestedCount-1, 0)
	}
	limit := 3 * max(c.blockLimit, initialBlockLimit/2)
	if c.congestedCount > 0 {
		limit = min(limit, max(minAdmissionLimit, r.computeShareCount()*24>>c.congestedCount))
	}
	r.config.Pool.SetAdmissionLimit(limit)
}
