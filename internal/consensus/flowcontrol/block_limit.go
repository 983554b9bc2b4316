package flowcontrol

import (
	"slices"
	"time"

	"nerova.example/ledger/protocol"
)

const (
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
)

// Measurement is the time that one block took.
type Measurement struct {
	TransactionCount int
	// DecisionDuration runs from the cutoff. ExecutionDuration is local.
	DecisionDuration, ExecutionDuration time.Duration
	// TimeoutExtension is by how much recent slow heights have raised the timeouts.
	TimeoutExtension time.Duration
}

// RecordMeasurement estimates from one block how many transactions fit in the
// budget. Most of a small block's duration is network delay, so the unused budget is
// converted at the local cost per transaction, doubled for the work around execution.
func (c *Controller) RecordMeasurement(measured Measurement) {
	count := measured.TransactionCount
	if count < minBlockLimit/2 {
		// A block this small measures nothing, so the limit drifts back to its initial value.
		if c.blockLimit < initialBlockLimit && c.congestedCount == 0 {
			c.addEstimate(min(c.blockLimit*5/4, initialBlockLimit))
		}
		return
	}
	const minCost = 5 * time.Microsecond
	budget := commitBudget + measured.TimeoutExtension/2
	if c.current.HasBareQuorum() {
		budget += bareQuorumBudget
	}
	// A full block exceeds the limit by the senders' reserved counts, and so will the next.
	isFull := count >= c.blockLimit*9/10
	if isFull {
		count = max(min(count, c.blockLimit), count*4/5)
	}
	if measured.DecisionDuration > budget {
		c.addEstimate(int(time.Duration(count) * budget / measured.DecisionDuration))
		return
	}
	// The duration rises steeply once the cores saturate, and no smaller block shows
	// where that is. So under a backlog the limit approaches it in shrinking steps.
	spare, maxCount := budget-measured.DecisionDuration, max(maxExtrapolatedLimit, 2*count)
	if isFull {
		sparePercent := int(100 * spare / budget)
		growthPercent := max(sparePercent/4, sparePercent*sparePercent*sparePercent/10_000)
		maxCount = max(min(2*count, maxExtrapolatedLimit), count+count*growthPercent/100)
	}
	cost := 2 * max(minCost, measured.ExecutionDuration/time.Duration(count))
	c.addEstimate(min(count+int(spare/cost), maxCount))
}

func (c *Controller) addEstimate(count int) {
	c.estimates = append(c.estimates[max(0, len(c.estimates)+1-estimateWindow):], count)
	median := slices.Sorted(slices.Values(c.estimates))[(len(c.estimates)-1)/2]
	c.blockLimit = min(max(median, minBlockLimit), c.blockLimit*3/2, protocol.MaxBlockTransactions*4/5)
}

// RecordFailedRound shrinks the next block below one of transactionCount that did not commit
// in time. The backlog of a failed round would otherwise make it larger. The round may
// have failed for another reason, so one failure leaves at least a quarter of the limit.
func (c *Controller) RecordFailedRound(transactionCount int) {
	if transactionCount >= minBlockLimit {
		c.estimates = nil
		c.blockLimit = max(minBlockLimit, c.blockLimit/4, min(transactionCount*3/4, c.blockLimit/2))
	}
}

// CanShrink reports whether a much smaller block than one of transactionCount is possible.
func (*Controller) CanShrink(transactionCount int) bool { return transactionCount > 4*minBlockLimit }
