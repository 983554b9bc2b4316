package sigverify

import (
	"crypto/rand"
	"crypto/sha512"
	"slices"

	"filippo.io/edwards25519"

	"nerova.example/ledger/internal/platform/parallel"
	"nerova.example/ledger/protocol"
)

const (
	// weightSize is the number of random bytes in the weight of an equation.
	weightSize = 16
	// The cofactor of the curve is 8.
	cofactorExponent = 3
	// Decoding minDecodingRangeSize signatures outweighs starting a goroutine.
	minDecodingRangeSize = 256
)

var basePoint = func() (point affinePoint) {
	point.decode(edwards25519.NewGeneratorPoint().Bytes(), nil)
	return point
}()

// equation is the ZIP-215 condition for a signature (R, s) of key A, times a weight z:
//
//	[8]([z]R + [z·k]A - [z·s]B) = 0, where k = SHA-512(R || A || digest) and B is the base point.
//
// The weight is random and drawn after the signatures are fixed, so the errors of
// invalid equations cancel in a sum with a probability of at most 2^-128.
type equation struct {
	weightedChallenge edwards25519.Scalar // z·k
	weightedResponse  edwards25519.Scalar // z·s
	keyIndex          int32
	checkIndex        int32
	// startsKeyRun is set unless the equation shares the previous one's term of A.
	startsKeyRun bool
	isDecoded    bool
}

// equationSystem holds the equations of one batch. Its buffers are reused.
type equationSystem struct {
	equations []equation
	// commitments has [z]R for each equation.
	commitments []term
	// keys has one term for each run of adjacent equations with the same A. It
	// costs twice as much as a commitment, because its scalar is twice as long.
	keys []term
}

// loadChecks replaces the equations by those of checks. It omits a check whose key or
// signature cannot be decoded, which stays invalid without failing the batch.
func (s *equationSystem) loadChecks(transactions protocol.Transactions, hints []Hints, checks []signatureCheck) {
	count := len(checks)
	s.equations = slices.Grow(s.equations[:0], count)[:count]
	s.commitments = slices.Grow(s.commitments[:0], count)[:count]
	s.keys = slices.Grow(s.keys[:0], count)[:count]
	_ = parallel.ForEachRange(count, minDecodingRangeSize, func(start, end int) error {
		s.decodeRange(transactions, hints, checks, start, end)
		return nil
	})

	equationCount, keyCount := 0, 0
	for index, equation := range s.equations {
		if !equation.isDecoded {
			continue
		}
		if equation.startsKeyRun {
			s.keys[keyCount] = s.keys[index]
			keyCount++
		}
		equation.keyIndex, equation.checkIndex = int32(keyCount-1), int32(index)
		s.equations[equationCount], s.commitments[equationCount] = equation, s.commitments[index]
		equationCount++
	}
	s.equations, s.commitments, s.keys = s.equations[:equationCount], s.commitments[:equationCount], s.keys[:keyCount]
}

// decodeRange stores the equation and the terms of each check in [start, end) at the check's index.
func (s *equationSystem) decodeRange(transactions protocol.Transactions, hints []Hints, checks []signatureCheck, start, end int) {
	weights := make([]byte, (end-start)*weightSize)
	rand.Read(weights)
	var previousKey protocol.PublicKey
	hasPrevious := false
	for index := start; index < end; index++ {
		check, equation, commitment := checks[index], &s.equations[index], &s.commitments[index]
		transaction, signerIndex := transactions[check.transactionIndex], int(check.signerIndex)
		var commitmentHint, keyHint []byte
		if hints != nil {
			commitmentHint, keyHint = hints[check.transactionIndex].getSignerHints(signerIndex)
		}
		key, signature := transaction.Signer(signerIndex), transaction.Signature(signerIndex)
		var weight [scalarSize]byte
		copy(weight[:weightSize], weights[(index-start)*weightSize:])
		commitment.setScalar(weight)

		equation.startsKeyRun = !hasPrevious || key != previousKey
		equation.isDecoded = equation.setScalars(key, transaction.ID().Digest(), signature, weight) &&
			commitment.point.decode(signature[:coordinateSize], commitmentHint) &&
			(!equation.startsKeyRun || s.keys[index].point.decode(key[:], keyHint))
		if equation.isDecoded {
			previousKey, hasPrevious = key, true
		}
	}
}

// setScalars reports whether s is reduced.
func (e *equation) setScalars(key protocol.PublicKey, digest protocol.Hash, signature protocol.Signature, encodedWeight [scalarSize]byte) bool {
	var response, challenge, weight edwards25519.Scalar
	if _, err := response.SetCanonicalBytes(signature[coordinateSize:]); err != nil {
		return false
	}
	// The hash covers the received encodings of R and A, not the canonical ones.
	input := make([]byte, 0, coordinateSize+protocol.PublicKeySize+protocol.HashSize)
	hash := sha512.Sum512(append(append(append(input, signature[:coordinateSize]...), key[:]...), digest[:]...))
	_, _ = challenge.SetUniformBytes(hash[:])         // Fails only for another length.
	_, _ = weight.SetCanonicalBytes(encodedWeight[:]) // Every weight is below the group order.
	e.weightedChallenge.Multiply(&challenge, &weight)
	e.weightedResponse.Multiply(&response, &weight)
	return true
}

// computeResidual returns the sum of the left sides of the equations in the
// non-empty range [start, end), which is the identity if all are satisfied.
func (s *equationSystem) computeResidual(start, end int) pointSum {
	var baseScalar, keyScalar edwards25519.Scalar
	for index := start; index < end; index++ {
		equation := &s.equations[index]
		baseScalar.Subtract(&baseScalar, &equation.weightedResponse)
		keyScalar.Add(&keyScalar, &equation.weightedChallenge)
		if index == end-1 || s.equations[index+1].startsKeyRun {
			s.keys[equation.keyIndex].setScalar([scalarSize]byte(keyScalar.Bytes()))
			keyScalar = edwards25519.Scalar{}
		}
	}
	base := term{point: basePoint}
	base.setScalar([scalarSize]byte(baseScalar.Bytes()))
	groups := []termGroup{
		{terms: s.commitments[start:end], bitCount: 8 * weightSize},
		{terms: s.keys[s.equations[start].keyIndex : s.equations[end-1].keyIndex+1], bitCount: scalarBitCount},
		{terms: []term{base}, bitCount: scalarBitCount},
	}
	residual := sumTerms(groups, chooseWindowWidth(groups))
	residual.multiplyByPowerOfTwo(cofactorExponent)
	return residual
}
