package sigverify

import (
	"sync"

	"nerova.example/ledger/protocol"
)

const (
	// minBatchSize is the number of signatures from which the sum of their
	// equations is faster than individual verification.
	minBatchSize = 5
	// Where more than one in denseInvalidPeriod signatures is invalid, bisection
	// costs more than individual verification.
	denseInvalidPeriod = 32
	// minDenseInvalidCount invalid signatures are needed to estimate their density.
	minDenseInvalidCount = 4
)

// systemPool saves the allocation of 350 bytes for each signature and of the buckets.
var systemPool = sync.Pool{New: func() any { return new(equationSystem) }}

// batch is the verification of some signatures of a call on one goroutine.
type batch struct {
	transactions protocol.Transactions
	checks       []signatureCheck
	system       *equationSystem
	// invalidCount is the number of equations found unsatisfied so far.
	invalidCount int
}

// verifyBatch sets isValid on each check whose signature is valid.
func verifyBatch(transactions protocol.Transactions, hints []Hints, checks []signatureCheck) {
	b := batch{transactions: transactions, checks: checks}
	if len(checks) < minBatchSize {
		for index := range checks {
			b.verifyIndividually(&checks[index])
		}
		return
	}
	b.system = systemPool.Get().(*equationSystem)
	defer systemPool.Put(b.system)
	b.system.load(transactions, hints, checks)
	if count := len(b.system.equations); count > 0 {
		b.resolveRange(0, count, b.system.computeResidual(0, count))
	}
}

// resolveRange sets the results of the equations in [start, end), whose sum is
// residual. It bisects a failed range, and obtains the residual of the second
// half by a subtraction.
func (b *batch) resolveRange(start, end int, residual pointSum) {
	equations := b.system.equations[start:end]
	switch {
	case residual.isIdentity():
		for index := range equations {
			b.checks[equations[index].checkIndex].isValid = true
		}
	case len(equations) < 2*minBatchSize || b.areInvalidDense(end):
		for index := range equations {
			b.verifyIndividually(&b.checks[equations[index].checkIndex])
		}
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
func (b *batch) areInvalidDense(end int) bool {
	return b.invalidCount >= minDenseInvalidCount && b.invalidCount*denseInvalidPeriod > end
}

func (b *batch) verifyIndividually(check *signatureCheck) {
	transaction, signerIndex := b.transactions[check.transactionIndex], int(check.signerIndex)
	check.isValid = transaction.Signer(signerIndex).Verify(transaction.ID().Digest(), transaction.Signature(signerIndex))
	if !check.isValid {
		b.invalidCount++
	}
}
