package sigverify

import (
	"crypto/sha256"
	"crypto/sha512"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
)

func computeChallenge(commitment, key []byte, digest protocol.Hash) *edwards25519.Scalar {
	hash := sha512.Sum512(slices.Concat(commitment, key, digest[:]))
	challenge, _ := edwards25519.NewScalar().SetUniformBytes(hash[:])
	return challenge
}

// satisfiesZIP215 shares no point arithmetic with either the batch or the individual verification.
func satisfiesZIP215(transaction *protocol.Transaction) bool {
	encodedKey, signature := transaction.Signer(0), transaction.Signature(0)
	key, keyErr := new(edwards25519.Point).SetBytes(encodedKey[:])
	commitment, commitmentErr := new(edwards25519.Point).SetBytes(signature[:coordinateSize])
	response, responseErr := edwards25519.NewScalar().SetCanonicalBytes(signature[coordinateSize:])
	if keyErr != nil || commitmentErr != nil || responseErr != nil {
		return false
	}
	challenge := computeChallenge(signature[:coordinateSize], encodedKey[:], transaction.ID().Digest())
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
	logarithm = computeChallenge([]byte{byte(seed), byte(seed >> 8)}, nil, protocol.Hash{})
	point, _ := new(edwards25519.Point).SetBytes(smallOrder[:])
	return point.Add(point, new(edwards25519.Point).ScalarBaseMult(logarithm)).Bytes(), logarithm
}

// drawTransaction flips a bit of the key or the signature in one of corruptionPeriod transactions.
func (s edgeCaseSigner) drawTransaction(t *testing.T, nonce, keyCount, corruptionPeriod int) (*protocol.Transaction, Hints) {
	t.Helper()
	key, secret := s.derivePoint(s.IntN(keyCount))
	commitment, response := s.derivePoint(s.IntN(1 << 16))
	digest := protocol.Body{Nonce: uint64(nonce), Signers: []protocol.PublicKey{protocol.PublicKey(key)}}.ComputeID().Digest()
	signed := slices.Concat(key, commitment, response.MultiplyAdd(computeChallenge(commitment, key, digest), secret, response).Bytes())
	buildTransaction := func() *protocol.Transaction {
		return attachSignature(t, nonce, protocol.PublicKey(signed), protocol.Signature(signed[protocol.PublicKeySize:]))
	}
	originalHints := ComputeHints(buildTransaction())
	if s.IntN(corruptionPeriod) == 0 {
		bit := []int{8*coordinateSize - 1, 16*coordinateSize - 1, s.IntN(8 * len(signed))}[s.IntN(3)]
		signed[bit/8] ^= 1 << (bit % 8)
	}
	transaction := buildTransaction()
	return transaction, []Hints{nil, originalHints, ComputeHints(transaction), make(Hints, HintSize)}[s.IntN(4)]
}

func FuzzBatchMatchesIndependentVerifier(f *testing.F) {
	for seed := range uint8(11) {
		f.Add([]byte{seed}, seed)
	}
	smallOrderEncodings := listSmallOrderEncodings()
	f.Fuzz(func(t *testing.T, seed []byte, sizeExponent uint8) {
		signer := edgeCaseSigner{rand.New(rand.NewChaCha8(sha256.Sum256(seed))), smallOrderEncodings}
		count := minBatchSize + signer.IntN(1<<(sizeExponent%11))
		keyCount, corruptionPeriod := 1+signer.IntN(count), 1<<signer.IntN(10)
		transactions, hints := make(protocol.Transactions, count), make([]Hints, count)
		var expected []int
		var valid protocol.Transactions
		for index := range count {
			transactions[index], hints[index] = signer.drawTransaction(t, index, keyCount, corruptionPeriod)
			if satisfiesZIP215(transactions[index]) {
				valid = append(valid, transactions[index])
			} else {
				expected = append(expected, index)
			}
		}
		verifier := newSmallVerifier()
		require.Equal(t, expected, verifier.FindInvalid(transactions, hints))
		require.Equal(t, expected, verifier.FindInvalid(transactions, nil), "with cached successes")
		require.Equal(t, expected, findInvalidIndividually(transactions))
		requireZeroResiduals(t, valid, nil)
	})
}
