package sigverify

import (
	"testing"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"nerova.example/ledger/protocol"
)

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
func TestHintsAreTheEvenCoordinatesOfEachSigner(t *testing.T) {
	transactions := protocol.Transactions{signTransaction(t, 0, 1, 2, 3), signTransaction(t, 0, 4)}
	for index, actual := range ComputeAllHints(transactions) {
		var expected Hints
		for signerIndex := range transactions[index].SignerCount() {
			signature, key := transactions[index].Signature(signerIndex), transactions[index].Signer(signerIndex)
			for _, encoded := range [][]byte{signature[:32], key[:]} {
				point, err := new(edwards25519.Point).SetBytes(encoded)
				require.NoError(t, err)
				x, _, z, _ := point.ExtendedCoordinates()
				expected = append(expected, x.Absolute(x.Multiply(x, new(field.Element).Invert(z))).Bytes()...)
			}
		}
		require.Equal(t, expected, actual)
	}
}

func BenchmarkComputeAllHints(b *testing.B) {
	transactions := signSkewedTransactions(b, 64)
	for b.Loop() {
		ComputeAllHints(transactions)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(transactions)), "ns/signature")
}
