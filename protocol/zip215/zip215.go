// Package zip215 verifies Ed25519 signatures of 32-byte digests under the rules of
// ZIP-215, which make individual and batch verification accept the same signatures.
//
// One batch algorithm runs on portable arithmetic, AVX2 or AVX-512 IFMA. A signature whose
// equation it does not satisfy is decided by a library, and SelectImplementation leaves
// every decision to that library. journal/vector-signatures.md has the measurements.
package zip215

import (
	"slices"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

const (
	digestSize = 32
	// challengeInputSize is the length of R, the key and the digest.
	challengeInputSize = 2*coordinateSize + digestSize
	// maxBatchSize bounds the buffers of one call at 9 MB.
	maxBatchSize = 1 << 14
)

var libraryOptions = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// Check is the claim that a signature (R, s) of a key signs a digest.
type Check struct {
	challengeInput [challengeInputSize]byte
	response       [scalarSize]byte
	// Hint may be nil.
	Hint *Hint
	// IsValid is the result of VerifyEach.
	IsValid bool
}

// Reset replaces c by a claim without a hint.
func (c *Check) Reset(key *[ed25519.PublicKeySize]byte, digest *[digestSize]byte, signature *[ed25519.SignatureSize]byte) {
	*(*[coordinateSize]byte)(c.getCommitment()), c.response = [coordinateSize]byte(signature[:]), [scalarSize]byte(signature[coordinateSize:])
	*(*[coordinateSize]byte)(c.getKey()), *(*[digestSize]byte)(c.getDigest()) = *key, *digest
	c.Hint, c.IsValid = nil, false
}

func (c *Check) getCommitment() []byte { return c.challengeInput[:coordinateSize] }
func (c *Check) getKey() []byte        { return c.challengeInput[coordinateSize : 2*coordinateSize] }
func (c *Check) getDigest() []byte     { return c.challengeInput[2*coordinateSize:] }

// Verify reports whether the signature is valid, with the library.
func (c *Check) Verify() bool {
	return ed25519.VerifyWithOptions(c.getKey(), c.getDigest(), slices.Concat(c.getCommitment(), c.response[:]), libraryOptions)
}

// Workers divides loops among goroutines. With the zero value, the caller does all work.
type Workers struct {
	Count int
	// ForEachRange calls work on disjoint ranges of at least minRangeSize that cover [0, count).
	ForEachRange func(count, minRangeSize int, work func(start, end int) error) error
}

func (w Workers) runRanges(count, minRangeSize int, work func(start, end int)) {
	if w.Count <= 1 {
		work(0, count)
		return
	}
	_ = w.ForEachRange(count, minRangeSize, func(start, end int) error {
		work(start, end)
		return nil
	})
}

// VerifyEach sets IsValid of each check.
func VerifyEach(checks []Check, workers Workers) { verifyEach(getArithmetic(), checks, workers) }

func verifyEach(a *arithmetic, checks []Check, workers Workers) {
	for batch := range slices.Chunk(checks, maxBatchSize) {
		if a != nil && len(batch) >= a.minBatchSize {
			a.verifyBatch(batch, workers)
			continue
		}
		workers.runRanges(len(batch), minLibraryRangeSize, func(start, end int) { verifyWithLibrary(batch[start:end]) })
	}
}

// AreAllValid reports whether each of at least one check is valid. It does not search for the invalid ones.
func AreAllValid(checks []Check) bool { return areAllValid(getArithmetic(), checks) }

func areAllValid(a *arithmetic, checks []Check) bool {
	// Without hints, the portable arithmetic is no faster than the library on a certificate.
	if a.usesVectors() && len(checks) >= a.minBatchSize && len(checks) <= maxBatchSize && a.acceptsAll(checks) {
		return true
	}
	return newLibraryBatch(checks).VerifyBatchOnly(nil)
}

// From minLibraryRangeSize signatures on, the library's time for each falls by less than a third.
const minLibraryRangeSize = 256

func verifyWithLibrary(checks []Check) {
	if len(checks) == 1 {
		checks[0].IsValid = checks[0].Verify()
		return
	}
	_, results := newLibraryBatch(checks).Verify(nil)
	for index := range checks {
		checks[index].IsValid = results[index]
	}
}

func newLibraryBatch(checks []Check) *ed25519.BatchVerifier {
	batch := ed25519.NewBatchVerifierWithCapacity(len(checks))
	batch.ForceNoPublicKeyExpansion()
	for index := range checks {
		check := &checks[index]
		batch.AddWithOptions(check.getKey(), check.getDigest(), slices.Concat(check.getCommitment(), check.response[:]), libraryOptions)
	}
	return batch
}
