package sigverify

import (
	"crypto/rand"
	"crypto/sha512"
	"slices"

	"filippo.io/edwards25519"

	"nerova.example/ledger/protocol"
)

// weightSize is the number of random bytes in the weight of an equation.
const weightSize = 16

// The cofactor of the curve is 8.
const cofactorExponent = 3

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
}

// equationSystem holds the equations of one batch. Its buffers are reused.
type equationSystem struct {
	equations []equation
	// commitments has [z]R for each equation.
	commitments []term
	// keys has one term for each run of adjacent equations with the same A.
	keys       []term
	weights    []byte
	multiplier multiplier
}

// load replaces the equations by those of checks. It omits a check whose key or
// signature cannot be decoded, which stays invalid without failing the batch.
func (s *equationSystem) load(transactions protocol.Transactions, hints []Hints, checks []signatureCheck) {
	s.equations = slices.Grow(s.equations[:0], len(checks))
	s.commitments = slices.Grow(s.commitments[:0], len(checks))
	s.keys = slices.Grow(s.keys[:0], len(checks))
	s.weights = slices.Grow(s.weights[:0], len(checks)*weightSize)[:len(checks)*weightSize]
	rand.Read(s.weights)

	var lastKey protocol.PublicKey
	for index, check := range checks {
		transaction, signerIndex := transactions[check.transactionIndex], int(check.signerIndex)
		var commitmentHint, keyHint []byte
		if hints != nil {
			commitmentHint, keyHint = hints[check.transactionIndex].getSignerHints(signerIndex)
		}
		if key := transaction.Signer(signerIndex); len(s.keys) == 0 || key != lastKey {
			var keyTerm term
			if !keyTerm.point.decode(key[:], keyHint) {
				continue
			}
			s.keys, lastKey = append(s.keys, keyTerm), key
		}
		s.appendEquation(index, lastKey, transaction.ID().Digest(), transaction.Signature(signerIndex), commitmentHint)
	}
}

// appendEquation adds an equation for the last of s.keys, unless R is not a point or s is not reduced.
func (s *equationSystem) appendEquation(
	checkIndex int, key protocol.PublicKey, digest protocol.Hash, signature protocol.Signature, commitmentHint []byte,
) {
	var commitment term
	var response, challenge, weight edwards25519.Scalar
	if _, err := response.SetCanonicalBytes(signature[coordinateSize:]); err != nil ||
		!commitment.point.decode(signature[:coordinateSize], commitmentHint) {
		return
	}
	// The hash covers the received encodings of R and A, not the canonical ones.
	input := make([]byte, 0, coordinateSize+protocol.PublicKeySize+protocol.HashSize)
	hash := sha512.Sum512(append(append(append(input, signature[:coordinateSize]...), key[:]...), digest[:]...))
	_, _ = challenge.SetUniformBytes(hash[:]) // Fails only for another length.

	var encodedWeight [scalarSize]byte
	copy(encodedWeight[:weightSize], s.weights[checkIndex*weightSize:])
	_, _ = weight.SetCanonicalBytes(encodedWeight[:]) // Every weight is below the group order.
	commitment.setScalar(encodedWeight[:])

	s.commitments = append(s.commitments, commitment)
	s.equations = append(s.equations, equation{
		weightedChallenge: *challenge.Multiply(&challenge, &weight),
		weightedResponse:  *response.Multiply(&response, &weight),
		keyIndex:          int32(len(s.keys) - 1),
		checkIndex:        int32(checkIndex),
	})
}

// computeResidual returns the sum of the left sides of the equations in the
// non-empty range [start, end), which is the identity if all are satisfied.
func (s *equationSystem) computeResidual(start, end int) pointSum {
	var baseScalar, keyScalar edwards25519.Scalar
	for index := start; index < end; index++ {
		equation := &s.equations[index]
		baseScalar.Subtract(&baseScalar, &equation.weightedResponse)
		keyScalar.Add(&keyScalar, &equation.weightedChallenge)
		if index == end-1 || s.equations[index+1].keyIndex != equation.keyIndex {
			s.keys[equation.keyIndex].setScalar(keyScalar.Bytes())
			keyScalar = edwards25519.Scalar{}
		}
	}
	base := term{point: basePoint}
	base.setScalar(baseScalar.Bytes())
	groups := []termGroup{
		{terms: s.commitments[start:end], bitCount: 8 * weightSize},
		{terms: s.keys[s.equations[start].keyIndex : s.equations[end-1].keyIndex+1], bitCount: scalarBitCount},
		{terms: []term{base}, bitCount: scalarBitCount},
	}
	residual := s.multiplier.sumTerms(groups, chooseWindowWidth(groups))
	residual.multiplyByPowerOfTwo(cofactorExponent)
	return residual
}
