package flowcontrol

import (
	"slices"
	"time"

	"nerova.example/ledger/protocol"
)

const (
	// These are transaction counts. maxExtrapolatedCount is the highest estimate that a much smaller block can justify.
	minCapacity          = 500
	initialCapacity      = 24_000
	maxExtrapolatedCount = 38_000
	// estimateWindow is the number of estimates whose median is the capacity.
	estimateWindow = 3
	// minCost bounds the measured time to execute one transaction.
	minCost = 5 * time.Microsecond
)

// capacityEstimator tracks the capacity and the proven count, both in transactions.
type capacityEstimator struct {
	capacity, provenCount int
	estimates             []int
}

// measurement is the time that a committed block of count transactions took, and the time that it may take.
type measurement struct {
	count                               int
	duration, executionDuration, budget time.Duration
}

// addLowerBound keeps the highest proven count, which decays so that it follows a network that slows down.
// The duration omits the work before the cutoff, so near saturation a block proves no more than its own size.
func (e *capacityEstimator) addLowerBound(block measurement, isBacklogged bool) {
	maxCount := min(3*block.count, max(block.count, initialCapacity))
	if isBacklogged {
		maxCount = block.count
	}
	e.provenCount = max(e.provenCount*7/8, min(block.scaleToBudget(), maxCount))
	e.setCapacity(e.capacity)
}

func (e *capacityEstimator) addEstimate(count int) {
	e.estimates = append(e.estimates[max(0, len(e.estimates)+1-estimateWindow):], count)
	median := slices.Sorted(slices.Values(e.estimates))[(len(e.estimates)-1)/2]
	e.setCapacity(min(median, 2*e.capacity))
}

// addFailure makes the next block smaller than one of count transactions that
// did not commit in time. The round's backlog would otherwise make it larger.
func (e *capacityEstimator) addFailure(count int) {
	mayBeTooLarge := count > max(e.provenCount/2, minCapacity)
	e.provenCount = e.provenCount * 3 / 4
	if mayBeTooLarge {
		e.estimates = nil
		e.setCapacity(max(e.capacity/4, min(count*3/4, e.capacity/2)))
	}
}

func (e *capacityEstimator) setCapacity(count int) {
	e.capacity = min(max(count, e.provenCount, minCapacity), protocol.MaxBlockTransactions)
}

func (m measurement) scaleToBudget() int { return int(time.Duration(m.count) * m.budget / m.duration) }

// computeEstimate converts the unused budget at the local cost per transaction, doubled for the work around execution.
func (m measurement) computeEstimate(isFull bool) int {
	if m.duration > m.budget {
		return m.scaleToBudget()
	}
	spare, maxCount := m.budget-m.duration, max(maxExtrapolatedCount, 2*m.count)
	if isFull {
		// The duration rises steeply once the cores saturate, and no smaller block shows
		// where that is. So under a backlog the capacity approaches it in shrinking steps.
		sparePercent := int(100 * spare / m.budget)
		growthPercent := max(sparePercent/4, sparePercent*sparePercent*sparePercent/10_000)
		maxCount = max(min(2*m.count, maxExtrapolatedCount), m.count+m.count*growthPercent/100)
	}
	cost := 2 * max(minCost, m.executionDuration/time.Duration(m.count))
	return min(m.count+int(spare/cost), maxCount)
}
