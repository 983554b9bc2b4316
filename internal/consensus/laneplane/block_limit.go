package laneplane

import (
	"slices"
	"time"

	"nerova.example/ledger/protocol"
)

const (
	// A block may hold what this node executes within executionBudget, beyond fixedExecutionTime.
	executionBudget    = 800 * time.Millisecond
	fixedExecutionTime = 30 * time.Millisecond
	// These are in units. Each execution counts as if minBlockUnits at the cost
	// of initialBlockUnits were added, because a nearly empty block says little about the cost.
	minBlockUnits     = 500
	initialBlockUnits = 24_000
	// The ceiling doubles after a block that was decided within fastDecisionTime, and otherwise rises by an eighth.
	fastDecisionTime = 700 * time.Millisecond
)

// blockLimit bounds this node's blocks, so that a round has the time to execute them. The pacing
// of the lanes covers links and signatures. No proposer can lower it by delaying a block that commits.
type blockLimit struct {
	// estimates follow from the last three executions. One may stall or find its keys cached, so the median counts.
	estimates [3]int
	// ceiling follows from failed rounds, and provenUnits from the largest recent block that committed.
	ceiling, provenUnits int
}

func newBlockLimit() blockLimit {
	return blockLimit{estimates: [...]int{initialBlockUnits, initialBlockUnits, protocol.MaxBlockTransactions}, ceiling: protocol.MaxBlockTransactions}
}

func (l *blockLimit) getEstimate() int {
	sorted := l.estimates
	slices.Sort(sorted[:])
	return sorted[1]
}

func (l *blockLimit) getUnits() int { return max(minBlockUnits, min(l.getEstimate(), l.ceiling)) }

func (l *blockLimit) recordCommit(units int, executionDuration, decisionDuration time.Duration) {
	duration := max(0, executionDuration-fixedExecutionTime) + executionBudget*minBlockUnits/initialBlockUnits
	l.estimates = [...]int{l.estimates[1], l.estimates[2], int(time.Duration(units+minBlockUnits) * executionBudget / duration)}
	growth := l.ceiling / 8
	if decisionDuration < fastDecisionTime {
		growth = l.ceiling
	}
	l.ceiling, l.provenUnits = min(l.ceiling+growth, protocol.MaxBlockTransactions), max(units, l.provenUnits*3/4)
}

// recordFailure takes a block of units that was not decided in time. A faulty proposer can fail a round
// of any size, so unless isSizeLikelyCause, the first failure does not lower the limit below a size that has committed.
func (l *blockLimit) recordFailure(units int, isSizeLikelyCause bool) {
	if units <= minBlockUnits {
		return
	}
	ceiling := units / 2
	if !isSizeLikelyCause {
		ceiling = max(ceiling, l.provenUnits)
	}
	l.ceiling, l.provenUnits = max(minBlockUnits, min(l.ceiling, ceiling)), l.provenUnits/2
}

// canShrink reports whether a block of units takes a considerable part of the budget.
func (l *blockLimit) canShrink(units int) bool {
	return units > max(4*minBlockUnits, l.getEstimate()/6)
}
