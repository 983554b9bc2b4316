// Package sigverify verifies transaction signatures in parallel batches and
// caches successes, so that a node verifies each signature once. Its results
// equal those of protocol.PublicKey.Verify, which implements ZIP-215.
// journal/signature-verification.md has the measurements behind its constants.
package sigverify

import (
	"slices"
	"sync"

	"nerova.example/ledger/internal/platform/parallel"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/zip215"
)

// maxBatchSize transactions of one signer bound the checks of one call at 2.4 MB.
const maxBatchSize = 1 << 14

var workers = zip215.Workers{Count: parallel.WorkerCount(), ForEachRange: parallel.ForEachRange}

// Verifier verifies transaction signatures. It is safe for concurrent use and
// starts no background goroutine.
type Verifier struct{ successes *successCache }

// New returns a Verifier with an empty cache.
func New() *Verifier { return &Verifier{successes: newSuccessCache(cacheSetCount)} }

// FindInvalid returns the ascending indexes of the transactions that have an
// invalid signature, or nil if there are none. The hints are nil or parallel to
// transactions, and an entry may be nil.
func (v *Verifier) FindInvalid(transactions protocol.Transactions, hints []Hints) (invalidIndexes []int) {
	for misses := range slices.Chunk(v.successes.findMisses(transactions), maxBatchSize) {
		list := newCheckList()
		for _, miss := range misses {
			var transactionHints Hints
			if hints != nil {
				transactionHints = hints[miss.transactionIndex]
			}
			list.addTransaction(transactions[miss.transactionIndex], transactionHints)
		}
		zip215.VerifyEach(list.checks, workers)

		checks, verified := list.checks, misses[:0]
		for _, miss := range misses {
			signerCount := transactions[miss.transactionIndex].SignerCount()
			if hasInvalid(checks[:signerCount]) {
				invalidIndexes = append(invalidIndexes, miss.transactionIndex)
			} else {
				verified = append(verified, miss)
			}
			checks = checks[signerCount:]
		}
		checkListPool.Put(list)
		v.successes.add(verified)
	}
	return invalidIndexes
}

// hasInvalid avoids slices.ContainsFunc, which would copy each check.
func hasInvalid(checks []zip215.Check) bool {
	for index := range checks {
		if !checks[index].IsValid {
			return true
		}
	}
	return false
}

// checkList has a check for each signer of a list of transactions.
type checkList struct{ checks []zip215.Check }

var checkListPool = sync.Pool{New: func() any { return new(checkList) }}

// newCheckList returns an empty list, for checkListPool after use.
func newCheckList() *checkList {
	list := checkListPool.Get().(*checkList)
	clear(list.checks) // Hints retain the messages in which they arrived.
	list.checks = list.checks[:0]
	return list
}

func (l *checkList) addTransaction(transaction *protocol.Transaction, hints Hints) {
	digest := [protocol.HashSize]byte(transaction.ID().Digest())
	for signerIndex := range transaction.SignerCount() {
		key, signature := [protocol.PublicKeySize]byte(transaction.Signer(signerIndex)), [protocol.SignatureSize]byte(transaction.Signature(signerIndex))
		l.checks = append(l.checks, zip215.Check{})
		check := &l.checks[len(l.checks)-1]
		check.Reset(&key, &digest, &signature)
		check.Hint = hints.getSignerHint(signerIndex)
	}
}
