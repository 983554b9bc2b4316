package protocol

import "nerova.example/ledger/protocol/zip215"

// minBatchSize is the number of validators' signatures from which a batch is faster than single checks.
const minBatchSize = 6

// SignatureBatch verifies signatures of validators together. The zero value is an empty batch.
type SignatureBatch struct{ checks []zip215.Check }

// Add appends the claim that signature, by key, signs digest.
func (b *SignatureBatch) Add(key PublicKey, digest Hash, signature Signature) {
	b.checks = append(b.checks, key.newCheck(digest, signature))
}

// AreAllValid reports whether every claim holds. It does not search for the invalid ones.
func (b *SignatureBatch) AreAllValid() bool {
	if len(b.checks) >= minBatchSize {
		return zip215.AreAllValid(b.checks)
	}
	for index := range b.checks {
		if !b.checks[index].VerifyWithFrequentKey() {
			return false
		}
	}
	return true
}
