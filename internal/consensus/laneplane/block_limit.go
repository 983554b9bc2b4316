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
	// Below lastingFailureLevel, a failure probably had another cause than the size, and limits only the later rounds of its height.
	lastingFailureLevel = 2
	maxFailureLevel     = 10
)

// blockLimit bounds this node's blocks, so that a round has the time to execute them. The pacing
// of the lanes covers links and signatures. No proposer can lower it by delaying a block that commits.
type blockLimit struct {
	// estimates follow from the last three executions. One may stall or find its keys cached, so the median counts.
	estimates [3]int
	// isOverBudget means that the last took so long that a larger block may fail its round. It then counts at once.
	isOverBudget bool
	// ceiling follows from failed rounds, and provenUnits from the largest recent block that committed.
	ceiling, provenUnits int
	// failureLevel rises with each height at which a block failed, and falls with each other one.
	failureLevel    int
	hasHeightFailed bool
}

func newBlockLimit() blockLimit {
	return blockLimit{estimates: [...]int{initialBlockUnits, initialBlockUnits, protocol.MaxBlockTransactions}, ceiling: protocol.MaxBlockTransactions}
}

func (l *blockLimit) getEstimate() int {
	sorted := l.estimates
	slices.Sort(sorted[:])
	if l.isOverBudget {
		return min(sorted[1], l.estimates[2])
	}
	return sorted[1]
}

// getExecutionRate returns the estimate in units a second.
func (l *blockLimit) getExecutionRate() float64 {
	return float64(max(1, l.getEstimate())) / executionBudget.Seconds()
}

func (l *blockLimit) getUnits() int { return max(minBlockUnits, min(l.getEstimate(), l.ceiling)) }

// getLaneUnits is getUnits without the effect of a single failure, which would leave a backlog at the origins.
func (l *blockLimit) getLaneUnits() int {
	if l.failureLevel < lastingFailureLevel {
		return max(l.getUnits(), l.getEstimate())
	}
	return l.getUnits()
}

// recordExecution ignores an empty block, because the leaderless rounds of an overload would otherwise raise the limit.
func (l *blockLimit) recordExecution(units int, executionDuration time.Duration) {
	if units == 0 {
		return
	}
	duration := max(0, executionDuration-fixedExecutionTime)
	// The prior fades as the measurement grows.
	priorUnits := int(minBlockUnits * max(0, executionBudget/4-duration) / (executionBudget / 4))
	duration, isOverBudget := duration+executionBudget*time.Duration(priorUnits)/initialBlockUnits, duration > executionBudget/2
	estimate := int(time.Duration(units+priorUnits) * executionBudget / duration)
	l.estimates, l.isOverBudget = [...]int{l.estimates[1], l.estimates[2], estimate}, isOverBudget
}

func (l *blockLimit) recordCommit(units int, decisionDuration time.Duration) {
	if !l.hasHeightFailed {
		l.failureLevel = max(0, l.failureLevel-1)
	}
	growth := l.ceiling / 8
	if l.failureLevel < lastingFailureLevel {
		growth = protocol.MaxBlockTransactions
	} else if decisionDuration < fastDecisionTime {
		growth = l.ceiling
	}
	l.ceiling, l.provenUnits = min(l.ceiling+growth, protocol.MaxBlockTransactions), max(units, l.provenUnits*3/4)
}

// recordLeaderlessBlock keeps the next block near the last sizes. After a partition, the
// validators have yet to pull and verify much of the backlog, which they do meanwhile. Without an outage,
// a needed validator could not keep up, which the median relay does not show, so the lanes follow that limit too.
func (l *blockLimit) recordLeaderlessBlock(isAfterOutage bool) {
	if !isAfterOutage && l.hasHeightFailed {
		l.failureLevel = min(l.failureLevel+2*lastingFailureLevel, maxFailureLevel)
	}
	l.ceiling = min(l.ceiling, 2*max(l.provenUnits, 2*minBlockUnits))
}

func (l *blockLimit) beginHeight() { l.hasHeightFailed = false }

// recordFailure takes a block of units that was not decided in time. A faulty proposer can fail a round
// of any size, so unless isSizeLikelyCause, the first failure does not lower the limit below a size that has committed.
func (l *blockLimit) recordFailure(units int, isSizeLikelyCause bool) {
	if units <= minBlockUnits {
		return
	}
	if !l.hasHeightFailed {
		l.hasHeightFailed, l.failureLevel = true, min(l.failureLevel+1, maxFailureLevel)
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
