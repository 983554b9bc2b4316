// Package sigverify verifies transaction signatures in parallel batches and
// caches successes, so that a node verifies each signature once. Its results
// equal those of protocol.PublicKey.Verify, which implements ZIP-215.
// journal/signature-verification.md has the measurements behind its constants.
package sigverify

import (
	"cmp"
	"encoding/binary"
	"slices"

	"nerova.example/ledger/protocol"
)

// maxBatchSize bounds the buffers of one call at 6 MB.
const maxBatchSize = 1 << 14

// Verifier verifies transaction signatures. It is safe for concurrent use and
// starts no background goroutine.
type Verifier struct{ successes *successCache }

// New returns a Verifier with an empty cache.
func New() *Verifier { return &Verifier{successes: newSuccessCache(cacheSetCount)} }

// signatureCheck refers to one signature of one transaction and holds its result.
type signatureCheck struct {
	keyPrefix        uint64
	transactionIndex int32
	signerIndex      uint8
	isValid          bool
}

// FindInvalid returns the ascending indexes of the transactions that have an
// invalid signature, or nil if there are none. The hints are nil or parallel to
// transactions, and an entry may be nil.
func (v *Verifier) FindInvalid(transactions protocol.Transactions, hints []Hints) []int {
	misses := v.successes.findMisses(transactions)
	if len(misses) == 0 {
		return nil
	}
	checks := listChecks(transactions, misses)
	for batch := range slices.Chunk(checks, maxBatchSize) {
		verifyBatch(transactions, hints, batch)
	}

	var invalidIndexes []int
	for _, check := range checks {
		if !check.isValid {
			invalidIndexes = append(invalidIndexes, int(check.transactionIndex))
		}
	}
	slices.Sort(invalidIndexes)
	v.successes.add(slices.DeleteFunc(misses, func(miss cacheMiss) bool {
		_, isInvalid := slices.BinarySearch(invalidIndexes, miss.transactionIndex)
		return isInvalid
	}))
	return slices.Compact(invalidIndexes)
}

// listChecks returns the signatures of the missed transactions, sorted so that
// those of one public key are adjacent and can share one term of an equation.
func listChecks(transactions protocol.Transactions, misses []cacheMiss) []signatureCheck {
	checks := make([]signatureCheck, 0, len(misses))
	for _, miss := range misses {
		transaction := transactions[miss.transactionIndex]
		for signerIndex := range transaction.SignerCount() {
			key := transaction.Signer(signerIndex)
			checks = append(checks, signatureCheck{
				keyPrefix:        binary.LittleEndian.Uint64(key[:]),
				transactionIndex: int32(miss.transactionIndex),
				signerIndex:      uint8(signerIndex),
			})
		}
	}
	slices.SortFunc(checks, func(a, b signatureCheck) int { return cmp.Compare(a.keyPrefix, b.keyPrefix) })
	return checks
}
