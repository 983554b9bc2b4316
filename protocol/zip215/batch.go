package zip215

const (
	// minIndividualRangeSize individual verifications outweigh starting a goroutine.
	minIndividualRangeSize = 16
	// minDenseInvalidCount invalid signatures are needed to estimate their density.
	minDenseInvalidCount = 4
)

// verifyBatch sets IsValid of up to maxBatchSize checks.
func (a *arithmetic) verifyBatch(checks []Check, workers Workers) {
	system := a.loadSystem(checks, workers)
	defer systemPool.Put(system)
	for index := range checks {
		checks[index].IsValid = false
	}
	if count := len(system.equations); count > 0 {
		search := bisection{checks: checks, system: system}
		search.resolveRange(0, count, system.computeResidual(0, count))
	}
}

// acceptsAll reports whether 1 to maxBatchSize checks all decode and satisfy their equations.
func (a *arithmetic) acceptsAll(checks []Check) bool {
	system := a.loadSystem(checks, Workers{})
	defer systemPool.Put(system)
	if len(system.equations) < len(checks) {
		return false
	}
	residual := system.computeResidual(0, len(checks))
	return residual.isIdentity()
}

// bisection is the search for the unsatisfied equations of a system, from first to last.
type bisection struct {
	checks []Check
	system *equationSystem
	// invalidCount is the number found so far.
	invalidCount int
}

// resolveRange sets the results of the equations in [start, end), whose sum is
// residual. It halves a failed range, and obtains the residual of the second
// half by a subtraction.
func (b *bisection) resolveRange(start, end int, residual pointSum) {
	equations := b.system.equations[start:end]
	switch {
	case residual.isIdentity():
		for index := range equations {
			b.checks[equations[index].checkIndex].IsValid = true
		}
	case len(equations) <= b.system.arithmetic.minBatchSize || b.areInvalidDense(end):
		b.resolveIndividually(equations)
	default:
		middle := (start + end) / 2
		firstResidual := b.system.computeResidual(start, middle)
		residual.subtractSum(firstResidual)
		b.resolveRange(start, middle, firstResidual)
		b.resolveRange(middle, end, residual)
	}
}

// areInvalidDense counts the unresolved equations before end as valid, so a
// sender who sorts a few invalid signatures first cannot disable the bisection.
func (b *bisection) areInvalidDense(end int) bool {
	return b.invalidCount >= minDenseInvalidCount && b.invalidCount*b.system.arithmetic.denseInvalidPeriod > end
}

func (b *bisection) resolveIndividually(equations []equation) {
	b.system.workers.runRanges(len(equations), minIndividualRangeSize, func(start, end int) {
		for index := start; index < end; index++ {
			check := &b.checks[equations[index].checkIndex]
			check.IsValid = check.Verify()
		}
	})
	for index := range equations {
		if !b.checks[equations[index].checkIndex].IsValid {
			b.invalidCount++
		}
	}
}
