package zip215

import (
	"crypto/sha256"
	"crypto/sha512"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
)

func computeChallenge(commitment, key, digest []byte) *edwards25519.Scalar {
	hash := sha512.Sum512(slices.Concat(commitment, key, digest))
	challenge, _ := edwards25519.NewScalar().SetUniformBytes(hash[:])
	return challenge
}

// satisfiesZIP215 shares no point arithmetic with either the batch or the individual verification.
func satisfiesZIP215(check *Check) bool {
	key, keyErr := new(edwards25519.Point).SetBytes(check.getKey())
	commitment, commitmentErr := new(edwards25519.Point).SetBytes(check.getCommitment())
	response, responseErr := edwards25519.NewScalar().SetCanonicalBytes(check.response[:])
	if keyErr != nil || commitmentErr != nil || responseErr != nil {
		return false
	}
	challenge := computeChallenge(check.getCommitment(), check.getKey(), check.getDigest())
	residual := new(edwards25519.Point).VarTimeDoubleScalarBaseMult(challenge, key.Negate(key), response)
	return residual.MultByCofactor(residual.Subtract(residual, commitment)).Equal(edwards25519.NewIdentityPoint()) == 1
}

// edgeCaseSigner signs with points that a correct signer never produces.
type edgeCaseSigner struct {
	*rand.Rand
	smallOrderEncodings [][32]byte
}

// derivePoint returns a point with a torsion component, and the logarithm of its prime-order component.
func (s edgeCaseSigner) derivePoint(seed int) (encoded []byte, logarithm *edwards25519.Scalar) {
	smallOrder := s.smallOrderEncodings[seed%len(s.smallOrderEncodings)]
	if seed%5 == 0 {
		return smallOrder[:], edwards25519.NewScalar()
	}
	logarithm = computeChallenge([]byte{byte(seed), byte(seed >> 8)}, nil, nil)
	point, _ := new(edwards25519.Point).SetBytes(smallOrder[:])
	return point.Add(point, new(edwards25519.Point).ScalarBaseMult(logarithm)).Bytes(), logarithm
}

// drawCheck flips a bit of the key or the signature in one of corruptionPeriod checks.
func (s edgeCaseSigner) drawCheck(keyCount, corruptionPeriod int) Check {
	key, secret := s.derivePoint(s.IntN(keyCount))
	commitment, response := s.derivePoint(s.IntN(1 << 16))
	digest := [digestSize]byte{byte(s.Int())}
	signed := slices.Concat(key, commitment, response.MultiplyAdd(computeChallenge(commitment, key, digest[:]), secret, response).Bytes())
	buildCheck := func() Check {
		return attachHints(portableArithmetic, []Check{newCheck(signed, digest, signed[coordinateSize:], nil)})[0]
	}
	originalHint := buildCheck().Hint
	if s.IntN(corruptionPeriod) == 0 {
		bit := []int{8*coordinateSize - 1, 16*coordinateSize - 1, s.IntN(8 * len(signed))}[s.IntN(3)]
		signed[bit/8] ^= 1 << (bit % 8)
	}
	check := buildCheck()
	check.Hint = []*Hint{nil, originalHint, check.Hint, {}}[s.IntN(4)]
	return check
}

func requireIndependentResults(t *testing.T, checks []Check) {
	t.Helper()
	var expected []int
	for index := range checks {
		if !satisfiesZIP215(&checks[index]) {
			expected = append(expected, index)
		}
	}
	requireInvalidIndexes(t, checks, expected...)
}

func FuzzEdgeCaseBatchesMatchIndependentVerifier(f *testing.F) {
	for seed := range uint8(11) {
		f.Add([]byte{seed}, seed)
	}
	smallOrderEncodings := listSmallOrderEncodings()
	f.Fuzz(func(t *testing.T, seed []byte, sizeExponent uint8) {
		signer := edgeCaseSigner{rand.New(rand.NewChaCha8(sha256.Sum256(seed))), smallOrderEncodings}
		checks := make([]Check, 1+signer.IntN(1<<(sizeExponent%11)))
		keyCount, corruptionPeriod := 1+signer.IntN(len(checks)), 1<<signer.IntN(10)
		for index := range checks {
			checks[index] = signer.drawCheck(keyCount, corruptionPeriod)
		}
		requireIndependentResults(t, checks)
	})
}

func FuzzArbitraryBytesMatchIndependentVerifier(f *testing.F) {
	valid := attachHints(portableArithmetic, signChecks(portableArithmetic.minBatchSize, 3))
	first := &valid[0]
	signature := slices.Concat(first.getCommitment(), first.response[:])
	f.Add(first.getKey(), signature, first.Hint[:])
	f.Add([]byte{2}, signature, []byte{}) // No point has the y coordinate 2.
	f.Add(first.getKey(), []byte{2}, []byte{})
	for _, encoding := range listSmallOrderEncodings() {
		f.Add(encoding[:], encoding[:], []byte{})
	}
	f.Fuzz(func(t *testing.T, key, signature, hint []byte) {
		padInput := func(input []byte) []byte { return slices.Concat(input, make([]byte, 64)) }
		check := newCheck(padInput(key), [digestSize]byte{}, padInput(signature), nil)
		check.Hint = (*Hint)(padInput(hint))
		requireIndependentResults(t, append([]Check{check, check}, valid...))
	})
}
