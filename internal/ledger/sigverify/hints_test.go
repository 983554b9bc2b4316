package sigverify

import (
	"testing"

	field "github.com/cloudflare/circl/math/fp25519"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"nerova.example/ledger/protocol"
)

func computeAllHints(transactions protocol.Transactions) []Hints {
	hints := make([]Hints, len(transactions))
	for index, transaction := range transactions {
		hints[index] = ComputeHints(transaction)
	}
	return hints
}

// drawHints returns the hints of transaction: intact, missing, truncated, extended or corrupted.
func drawHints(t *rapid.T, transaction *protocol.Transaction) Hints {
	hints := ComputeHints(transaction)
	offset := rapid.IntRange(0, len(hints)-1).Draw(t, "offset")
	switch rapid.IntRange(0, 5).Draw(t, "damage") {
	case 1:
		return nil
	case 2:
		return hints[:offset]
	case 3:
		return append(hints, hints[offset:]...)
	case 4:
		hints[offset] ^= rapid.ByteMin(1).Draw(t, "mask")
	}
	return hints
}

// A wrong hint changes no result, so only this test notices one.
func TestComputedHintsNeedNoSquareRoot(t *testing.T) {
	transaction := signTransaction(t, 0, 1, 2, 3)
	hints := ComputeHints(transaction)
	require.Len(t, hints, 3*HintSize)
	requireUsable := func(encoded, hint []byte) {
		y, sign := splitEncoding(encoded)
		require.True(t, new(affinePoint).setCoordinates(field.Elt(hint), &y, sign))
	}
	for index := range transaction.SignerCount() {
		commitmentHint, keyHint := hints.getSignerHints(index)
		signature, key := transaction.Signature(index), transaction.Signer(index)
		requireUsable(signature[:], commitmentHint)
		requireUsable(key[:], keyHint)
	}
}

// The encoding names -R, and the hint offers the R that satisfies the equation.
func TestHintCannotOverrideSignBit(t *testing.T) {
	var key protocol.PublicKey
	copy(key[:], one[:]) // The identity, for which every R = [s]B is valid.
	var generator pointSum
	generator.addAffine(&basePoint, false)
	signature := protocol.Signature(append(encodeSum(generator), one[:]...))
	transactions := append(signSkewedTransactions(t, minBatchSize), attachSignature(t, 0, key, signature))
	hints := computeAllHints(transactions)
	require.Nil(t, newSmallVerifier().FindInvalid(transactions, hints))

	transactions[minBatchSize] = flipSignatureBit(t, transactions[minBatchSize], 8*coordinateSize-1)
	require.Equal(t, []int{minBatchSize}, newSmallVerifier().FindInvalid(transactions, hints))
	x := (*field.Elt)(hints[minBatchSize])
	field.Neg(x, x)
	require.Equal(t, []int{minBatchSize}, newSmallVerifier().FindInvalid(transactions, hints))
}

func BenchmarkComputeHints(b *testing.B) {
	transaction := signTransaction(b, 0, 1)
	for b.Loop() {
		ComputeHints(transaction)
	}
}
