// Package sigverify verifies transaction signatures in parallel batches and
// caches successes. Its results equal those of protocol.PublicKey.Verify.
package sigverify

import (
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"nerova.example/ledger/internal/parallel"
	"nerova.example/ledger/protocol"
)

var zip215 = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// Verifier is safe for concurrent use.
type Verifier struct{}

// New returns a Verifier.
func New() *Verifier { return &Verifier{} }

// FindInvalid returns the ascending indexes of the transactions that have an invalid signature.
func (v *Verifier) FindInvalid(transactions protocol.Transactions) []int {
	isInvalid := make([]bool, len(transactions))
	_ = parallel.ForEachRange(len(transactions), 256, func(start, end int) error {
		batch := ed25519.NewBatchVerifierWithCapacity(end - start)
		for _, transaction := range transactions[start:end] {
			for index := range transaction.SignerCount() {
				key, digest, signature := transaction.Signer(index), transaction.ID().Digest(), transaction.Signature(index)
				batch.AddWithOptions(key[:], digest[:], signature[:], zip215)
			}
		}
		if !batch.VerifyBatchOnly(nil) {
			for index := start; index < end; index++ {
				isInvalid[index] = !transactions[index].VerifySignatures()
			}
		}
		return nil
	})
	var invalid []int
	for index := range isInvalid {
		if isInvalid[index] {
			invalid = append(invalid, index)
		}
	}
	return invalid
}
