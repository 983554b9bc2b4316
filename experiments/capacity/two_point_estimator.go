//go:build ignore

// This is the rejected two-point estimator of journal/block-cost-model.md. It took the
// place of capacity.go and cost.go in internal/consensus/flowcontrol at commit ebc5825.

package flowcontrol

import (
	"slices"
	"time"

	"nerova.example/ledger/protocol"
)

const (
	// workBudget is the part of the time from cutoff to decision that a full block may add to the fixed delay.
	workBudget = 800 * time.Millisecond
	// minFixedDelay is assumed of any network, so a block that is decided within a second is never too large.
	minFixedDelay = 200 * time.Millisecond

	// These are in units. maxExtrapolatedCount is the highest capacity that small blocks can justify.
	minCapacity          = 500
	initialCapacity      = 24_000
	maxExtrapolatedCount = 72_000
	// priorUnits at the cost of initialCapacity are added to each measured execution, whose
	// duration says little about the cost per unit if the block is nearly empty.
	priorUnits = minCapacity / 2

	// executionFactor converts the local execution time into that of all work on a block.
	executionFactor = 2
	// historyLength is the number of recent blocks among which one of another size is sought.
	historyLength = 64
)

// measurement is the time from the cutoff of a committed block to its decision, and its local execution time.
type measurement struct {
	units                       int
	duration, executionDuration time.Duration
}

// capacityEstimator fits duration = fixedDelay + cost * units to the committed blocks.
type capacityEstimator struct {
	// capacity is the higher of the last two estimates, so one late block does not lower it.
	capacity, lastEstimate int
	// committedUnits is the size of the largest recent block. It decays with each block and each failed round.
	committedUnits int
	fixedDelay     time.Duration
	// localCost is the time of one unit that follows from this node's last execution.
	localCost time.Duration
	history   []measurement
}

func newCapacityEstimator() capacityEstimator {
	return capacityEstimator{capacity: initialCapacity, lastEstimate: initialCapacity, localCost: workBudget / initialCapacity}
}

// addBlock takes a committed block. isBacklogged means that a higher capacity would be used at once.
func (e *capacityEstimator) addBlock(block measurement, isBacklogged bool) {
	e.committedUnits = max(e.committedUnits*7/8, block.units)
	e.localCost = (executionFactor*block.executionDuration + priorUnits*workBudget/initialCapacity) / time.Duration(block.units+priorUnits)
	e.updateFixedDelay(block)

	maxEstimate := max(e.capacity, 2*block.units)
	var estimate int
	if 3*block.units >= e.capacity {
		estimate = e.extrapolateToBudget(block)
	} else {
		// The work on a small block is less than the noise in its duration, which its proposer also controls.
		estimate = int(workBudget / e.localCost)
		if !isBacklogged {
			maxEstimate = max(maxEstimate, min(2*e.capacity, maxExtrapolatedCount))
		}
	}
	estimate = min(max(estimate, e.capacity/2, minCapacity), maxEstimate, protocol.MaxBlockTransactions)
	e.capacity, e.lastEstimate = max(estimate, e.lastEstimate), estimate
}

// updateFixedDelay extends the line through block and the latest block of a clearly different size
// to an empty block. A reduction of the capacity thereby measures whether smaller blocks are faster.
func (e *capacityEstimator) updateFixedDelay(block measurement) {
	for _, other := range slices.Backward(e.history) {
		if 4*min(block.units, other.units) < 3*max(block.units, other.units) {
			cost := (block.duration - other.duration) / time.Duration(block.units-other.units)
			e.fixedDelay = block.duration - max(0, cost)*time.Duration(block.units)
			break
		}
	}
	e.history = append(e.history[max(0, len(e.history)+1-historyLength):], block)
}

// extrapolateToBudget returns the size of a block whose work would take workBudget.
func (e *capacityEstimator) extrapolateToBudget(block measurement) int {
	work := max(block.duration-max(e.fixedDelay, minFixedDelay), block.executionDuration)
	cost := work / time.Duration(block.units)
	if work < workBudget {
		// The cost rises steeply once the cores saturate, so the capacity approaches that point in shrinking steps.
		cost = max(2*cost, e.localCost)
	}
	return block.units + int((workBudget-work)/cost)
}

// addFailure makes the next block smaller than one of units that was not decided in
// time, unless blocks of that size commit. The round's backlog would otherwise make it larger.
func (e *capacityEstimator) addFailure(units int) {
	if units > max(e.committedUnits, minCapacity) || units >= e.capacity/2 {
		e.capacity = min(e.capacity, max(e.capacity/4, min(units, e.capacity)/2, e.committedUnits*3/4, minCapacity))
		e.lastEstimate = e.capacity
	}
	e.committedUnits = e.committedUnits * 3 / 4
}
