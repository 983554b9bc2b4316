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
	search := bisection{checks: checks, system: system}
	search.resolveRange(0, len(checks), system.computeResidual(0, len(checks)))
}

// acceptsAll reports whether 1 to maxBatchSize checks all decode and satisfy their equations.
func (a *arithmetic) acceptsAll(checks []Check) bool {
	system := a.loadSystem(checks, Workers{})
	defer systemPool.Put(system)
	for index := range checks {
		if !system.isDecoded(index) {
			return false
		}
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
	switch {
	case residual.isIdentity():
		for index := start; index < end; index++ {
			b.checks[index].IsValid = b.system.isDecoded(index)
		}
	case end-start <= b.system.arithmetic.minBatchSize || b.areInvalidDense(end):
		b.resolveIndividually(start, end)
	default:
		middle := (start + end) / 2
		firstResidual := b.system.computeResidual(start, middle)
		residual.subtractSum(firstResidual)
		b.resolveRange(start, middle, firstResidual)
		b.resolveRange(middle, end, residual)
	}
}

// areInvalidDense counts the unresolved equations before end as valid, so a
// sender who puts a few invalid signatures first cannot disable the bisection.
func (b *bisection) areInvalidDense(end int) bool {
	return b.invalidCount >= minDenseInvalidCount && b.invalidCount*b.system.arithmetic.denseInvalidPeriod > end
}

func (b *bisection) resolveIndividually(start, end int) {
	b.system.workers.runRanges(end-start, minIndividualRangeSize, func(firstOffset, endOffset int) {
		for index := start + firstOffset; index < start+endOffset; index++ {
			b.checks[index].IsValid = b.system.isDecoded(index) && b.checks[index].Verify()
		}
	})
	for index := start; index < end; index++ {
		if !b.checks[index].IsValid && b.system.isDecoded(index) {
			b.invalidCount++
		}
	}
}
