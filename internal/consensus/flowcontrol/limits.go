package flowcontrol

import "time"

const (
	// unstreamedDivisor reduces the limits of a block of which all work follows the cutoff.
	unstreamedDivisor = 5
	// minAdmissionLimit applies to a node with no transaction in recent full blocks.
	minAdmissionLimit = 64
)

// GetCapacity returns the transaction count from which every limit follows.
func (c *Controller) GetCapacity() int { return c.estimator.capacity }

// GetBlockLimit returns what this node accepts for its block of height and round.
func (c *Controller) GetBlockLimit(height uint64, round uint32) int {
	if c.isStreamed(height, round) {
		return c.computeUsableCapacity(height)
	}
	return c.GetCapacity() / unstreamedDivisor
}

// ComputeStreamLimit returns how much of blockLimit a proposer may have used with timeLeft until its cutoff.
func ComputeStreamLimit(blockLimit int, timeLeft time.Duration) int {
	return blockLimit - int(time.Duration(blockLimit/2)*min(max(timeLeft, 0), time.Second)/time.Second)
}

// ComputeCutoffLimit returns how much of blockLimit a proposer may use in all,
// if it has streamed streamedCount transactions until just before its cutoff.
func ComputeCutoffLimit(blockLimit, streamedCount int) int {
	return min(blockLimit, streamedCount+max(blockLimit/3, 2*minCapacity))
}

// GetGuaranteedCount returns what a correct first proposer of the current height takes
// from each sender: an equal part, halved because its capacity may be lower than this node's.
func (c *Controller) GetGuaranteedCount() int {
	return c.GetBlockLimit(c.current.Height(), 0) / (2 * c.current.Len())
}

// GetForwardLimit bounds what this node sends to the proposer of height and round without a credit.
func (c *Controller) GetForwardLimit(height uint64, round uint32) int {
	blockLimit := c.GetBlockLimit(height, round)
	if c.isBacklogged || c.queueShares < normalQueueShares {
		return c.computeShare(blockLimit)
	}
	return min(2*c.computeShare(blockLimit), blockLimit)
}

// ComputeCredit returns the most that a proposer grants one sender. assignedCount of blockLimit
// is received or granted, and the sender has yet to use unusedCount of its earlier credit.
func ComputeCredit(blockLimit, assignedCount, unusedCount int) int {
	return max(0, blockLimit-assignedCount-unusedCount) / 2
}

func (c *Controller) computeAdmissionLimit() int {
	maxCount := minQueueShares * max(c.GetCapacity(), initialCapacity/2)
	if c.queueShares >= normalQueueShares && !c.isBacklogged {
		// All load may enter at this node, whatever its share has been.
		return maxCount
	}
	return min(max(c.queueShares*c.computeShare(c.GetCapacity()), minAdmissionLimit), maxCount)
}

// computeShare returns how many of blockLimit transactions this node can expect to supply.
func (c *Controller) computeShare(blockLimit int) int {
	voterCount := 0
	for index := range c.current.Len() {
		if c.current.HasVotedAtParent(index) {
			voterCount++
		}
	}
	voterCount = max(voterCount, c.current.Len()*2/3, 1)
	return max(blockLimit*c.ownCount/(c.totalCount+1), blockLimit/voterCount+1)
}

// IsFullBlock reports whether another proposer's block of transactionCount may have been at its limit.
func (c *Controller) IsFullBlock(transactionCount int) bool {
	return transactionCount >= c.computeUsableCapacity(c.current.Height())/2
}

// CanShrink reports whether a much smaller block than one of transactionCount is possible.
func CanShrink(transactionCount int) bool { return transactionCount > 4*minCapacity }
