package sigverify

import (
	"bytes"
	"crypto/sha512"
	"math/big"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
)

func attachSignature(t require.TestingT, nonce int, key protocol.PublicKey, signature protocol.Signature) *protocol.Transaction {
	transaction, err := protocol.Body{Nonce: uint64(nonce), Signers: []protocol.PublicKey{key}}.AttachSignatures(signature)
	require.NoError(t, err)
	return transaction
}

func encodePoint(point *curve.EdwardsPoint) [32]byte {
	return *curve.NewCompressedEdwardsY().SetEdwardsPoint(point)
}

// listSmallOrderEncodings returns the 8 canonical and 6 non-canonical encodings
// from which ZIP-215 builds its 196 test vectors.
func listSmallOrderEncodings() (encodings [][32]byte) {
	var candidates [][32]byte
	for _, point := range curve.EIGHT_TORSION {
		candidates = append(candidates, encodePoint(point))
	}
	// The unreduced y coordinates are 2^255-19 to 2^255-1.
	for excess := range byte(19) {
		candidates = append(candidates, [32]byte(append([]byte{0xed + excess}, bytes.Repeat([]byte{0xff}, 31)...)))
	}
	for _, candidate := range candidates {
		for range 2 {
			candidate[31] ^= 0x80
			var point curve.EdwardsPoint
			_, err := point.SetCompressedY((*curve.CompressedEdwardsY)(&candidate))
			if err == nil && point.IsSmallOrder() && !slices.Contains(encodings, candidate) {
				encodings = append(encodings, candidate)
			}
		}
	}
	return encodings
}

// addToResponse adds delta to s as an integer, without reduction.
func addToResponse(t *testing.T, transaction *protocol.Transaction, delta *big.Int) *protocol.Transaction {
	t.Helper()
	signature := transaction.Signature(0)
	response := signature[32:]
	slices.Reverse(response)
	new(big.Int).Add(new(big.Int).SetBytes(response), delta).FillBytes(response)
	slices.Reverse(response)
	return attachSignature(t, int(transaction.Nonce()), transaction.Signer(0), signature)
}

// requireZeroResiduals bypasses the individual verification, which would hide a wrong sum.
func requireZeroResiduals(t *testing.T, transactions protocol.Transactions, hints []Hints) {
	t.Helper()
	checks := listChecks(transactions, newSuccessCache(1).findMisses(transactions))
	system := new(equationSystem)
	system.loadChecks(transactions, hints, checks)
	require.Len(t, system.equations, len(checks))
	for start, end := 0, len(checks); start < end; start, end = start+7, end-11 {
		residual := system.computeResidual(start, end)
		require.True(t, residual.isIdentity(), "equations %d to %d", start, end)
	}
}

func TestEveryRangeOfValidSignaturesHasZeroResidual(t *testing.T) {
	transactions := append(signSkewedTransactions(t, 200), signTransaction(t, 0, 1, 2, 1, 3))
	requireZeroResiduals(t, transactions, computeAllHints(transactions))
}

// requireValidOnEveryPath covers individual verification, a successful batch and a failed batch.
func requireValidOnEveryPath(t *testing.T, transactions protocol.Transactions) {
	t.Helper()
	require.Nil(t, findInvalidIndividually(transactions))
	requireZeroResiduals(t, transactions, nil)
	requireZeroResiduals(t, transactions, computeAllHints(transactions))
	require.Nil(t, newSmallVerifier().FindInvalid(transactions, nil))
	for index := range transactions {
		require.Nil(t, newSmallVerifier().FindInvalid(transactions[index:index+1], nil))
	}
	for index := 0; index < len(transactions); index += 13 {
		invalid := flipSignatureBit(t, transactions[index], lowestResponseBit)
		require.Equal(t, []int{0}, newSmallVerifier().FindInvalid(append(protocol.Transactions{invalid}, transactions...), nil))
	}
}

func TestSmallOrderAndNonCanonicalPointsAreValid(t *testing.T) {
	encodings := listSmallOrderEncodings()
	require.Len(t, encodings, 14)
	var transactions protocol.Transactions
	for _, key := range encodings {
		for _, commitment := range encodings {
			var signature protocol.Signature
			copy(signature[:], commitment[:])
			transactions = append(transactions, attachSignature(t, 0, key, signature))
		}
	}
	requireValidOnEveryPath(t, transactions)
}

// These signatures are valid only if the cofactor is cleared and the challenge
// hashes the received encoding of R.
func TestMixedOrderKeysWithNonCanonicalCommitmentsAreValid(t *testing.T) {
	secret := scalar.NewFromUint64(12345)
	primeOrderKey := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, secret)
	var transactions protocol.Transactions
	for _, torsion := range curve.EIGHT_TORSION {
		key := encodePoint(curve.NewEdwardsPoint().Add(primeOrderKey, torsion))
		digest := protocol.Body{Signers: []protocol.PublicKey{key}}.ComputeID().Digest()
		for _, commitment := range listSmallOrderEncodings() {
			hash := sha512.Sum512(slices.Concat(commitment[:], key[:], digest[:]))
			challenge, err := scalar.NewFromBytesModOrderWide(hash[:])
			require.NoError(t, err)
			var signature protocol.Signature
			copy(signature[:], commitment[:])
			require.NoError(t, scalar.New().Mul(challenge, secret).ToBytes(signature[32:]))
			transactions = append(transactions, attachSignature(t, 0, key, signature))
		}
	}
	requireValidOnEveryPath(t, transactions)
}

func TestUnreducedResponseIsInvalid(t *testing.T) {
	groupOrder, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	transactions := signSkewedTransactions(t, 2*minBatchSize)
	transactions[3] = addToResponse(t, transactions[3], groupOrder)
	require.Equal(t, []int{3}, findInvalidIndividually(transactions))
	require.Equal(t, []int{3}, newSmallVerifier().FindInvalid(transactions, nil))
}

// The errors of s+1 and s-1 cancel unless each signature, not each key, has its own weight.
func TestOppositeErrorsOfOneKeyDoNotCancel(t *testing.T) {
	transactions := make(protocol.Transactions, 2*minBatchSize)
	for index := range transactions {
		transactions[index] = signTransaction(t, index, 1)
	}
	transactions[2] = addToResponse(t, transactions[2], big.NewInt(1))
	transactions[5] = addToResponse(t, transactions[5], big.NewInt(-1))
	require.Equal(t, []int{2, 5}, newSmallVerifier().FindInvalid(transactions, nil))
}

func FuzzFindInvalid(f *testing.F) {
	valid := signSkewedTransactions(f, minBatchSize)
	key, signature := valid[0].Signer(0), valid[0].Signature(0)
	f.Add(key[:], signature[:], []byte(ComputeHints(valid[0])))
	f.Add([]byte{2}, signature[:], []byte{}) // No point has the y coordinate 2.
	f.Add(key[:], []byte{2}, []byte{})
	for _, encoding := range listSmallOrderEncodings() {
		f.Add(encoding[:], encoding[:], make([]byte, HintSize))
	}
	f.Fuzz(func(t *testing.T, keyBytes, signatureBytes, hint []byte) {
		var key protocol.PublicKey
		var signature protocol.Signature
		copy(key[:], keyBytes)
		copy(signature[:], signatureBytes)
		transactions := append(protocol.Transactions{
			attachSignature(t, 0, key, signature), attachSignature(t, 1, key, signature),
		}, valid...)
		hints := make([]Hints, len(transactions))
		hints[0], hints[1] = hint, hint
		require.Equal(t, findInvalidIndividually(transactions), newSmallVerifier().FindInvalid(transactions, hints))
		require.Equal(t, findInvalidIndividually(transactions[:1]), newSmallVerifier().FindInvalid(transactions[:1], nil))
	})
}
