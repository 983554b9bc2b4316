package flowcontrol

// bareQuorumDivisor is how many times slower than a quorum with spare voters the slowest validator is assumed to be.
const bareQuorumDivisor = 2

// bareQuorumLimit bounds the blocks for which a quorum needs its slowest member.
// A capacity that was measured with spare voters says nothing about that validator.
type bareQuorumLimit struct {
	count int
	// suspectedHeight is the highest height that follows a failed round or a commit by a bare
	// quorum. Above it, votes that are missing at the parent are assumed to be in flight.
	suspectedHeight uint64
}

// resetCount derives count from a capacity that was measured with spare voters.
func (l *bareQuorumLimit) resetCount(capacity int) {
	l.count = max(capacity, initialCapacity) / bareQuorumDivisor
}

// addMeasurement takes a block that a bare quorum decided, which proves at most a quarter more than its size.
func (l *bareQuorumLimit) addMeasurement(block measurement) {
	l.count = max(l.count, min(block.scaleToBudget(), block.count*5/4))
}

// computeUsableCapacity returns the capacity of the validators that will vote at height.
func (c *Controller) computeUsableCapacity(height uint64) int {
	view := c.current
	if view.Height() > c.bareQuorum.suspectedHeight {
		return c.GetCapacity()
	}
	if height > view.Height() {
		view = view.PredictNext()
	}
	if view.HasBareQuorum() {
		return min(c.GetCapacity(), c.bareQuorum.count)
	}
	return c.GetCapacity()
}
