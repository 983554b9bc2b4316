package sigverify

import (
	"sync"

	"nerova.example/ledger/internal/platform/parallel"
	"nerova.example/ledger/protocol"
)

const (
	// minBatchSize is the number of signatures from which the sum of their
	// equations is faster than individual verification.
	minBatchSize = 5
	// minIndividualRangeSize individual verifications outweigh starting a goroutine.
	minIndividualRangeSize = 16
	// Where more than one in denseInvalidPeriod signatures is invalid, bisection
	// costs more than individual verification.
	denseInvalidPeriod = 32
	// minDenseInvalidCount invalid signatures are needed to estimate their density.
	minDenseInvalidCount = 4
)

// systemPool saves the allocation of 350 bytes for each signature.
var systemPool = sync.Pool{New: func() any { return new(equationSystem) }}

// verifyBatch sets isValid on each check whose signature is valid.
func verifyBatch(transactions protocol.Transactions, hints []Hints, checks []signatureCheck) {
	if len(checks) < minBatchSize {
		for index := range checks {
			checks[index].verifyIndividually(transactions)
		}
		return
	}
	system := systemPool.Get().(*equationSystem)
	defer systemPool.Put(system)
	system.loadChecks(transactions, hints, checks)
	if count := len(system.equations); count > 0 {
		search := bisection{transactions: transactions, checks: checks, system: system}
		search.resolveRange(0, count, system.computeResidual(0, count))
	}
}

func (c *signatureCheck) verifyIndividually(transactions protocol.Transactions) {
	transaction, signerIndex := transactions[c.transactionIndex], int(c.signerIndex)
	c.isValid = transaction.Signer(signerIndex).Verify(transaction.ID().Digest(), transaction.Signature(signerIndex))
}

// bisection is the search for the unsatisfied equations of a system, from first to last.
type bisection struct {
	transactions protocol.Transactions
	checks       []signatureCheck
	system       *equationSystem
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
			b.checks[equations[index].checkIndex].isValid = true
		}
	case len(equations) < 2*minBatchSize || b.areInvalidDense(end):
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
	return b.invalidCount >= minDenseInvalidCount && b.invalidCount*denseInvalidPeriod > end
}

func (b *bisection) resolveIndividually(equations []equation) {
	_ = parallel.ForEachRange(len(equations), minIndividualRangeSize, func(start, end int) error {
		for index := start; index < end; index++ {
			b.checks[equations[index].checkIndex].verifyIndividually(b.transactions)
		}
		return nil
	})
	for index := range equations {
		if !b.checks[equations[index].checkIndex].isValid {
			b.invalidCount++
		}
	}
}
