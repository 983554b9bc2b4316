package replica

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/rules"
	"nerova.example/ledger/protocol"
)

func TestOneSenderCannotFillTheDraft(t *testing.T) {
	const validatorCount = 150
	key := protocol.GenerateKey()
	repeatTransaction := func(operation protocol.Operation, paddingSize, count int) protocol.Transactions {
		body := protocol.NewBody(protocol.Hash{1}, 1, 0, operation, key.PublicKey())
		body.Payload = append(body.Payload, make([]byte, paddingSize)...)
		transaction, err := body.Sign(key)
		require.NoError(t, err)
		return slices.Repeat(protocol.Transactions{transaction}, count)
	}
	for _, operation := range []protocol.Operation{protocol.Transfer{}, protocol.Signal{}} {
		for _, paddingSize := range []int{0, protocol.MaxTransactionSize / 2} {
			d, faulty := newDraft(), &peer{}
			d.addTransactions(faulty, repeatTransaction(operation, paddingSize, 200_000), initialBlockLimit, validatorCount)
			d.addTransactions(faulty, repeatTransaction(operation, 0, 1000), initialBlockLimit, validatorCount)
			require.LessOrEqual(t, d.count, initialBlockLimit)

			// Another sender gets its share, and its signal even beyond that.
			const shareCount = initialBlockLimit / (4 * validatorCount)
			expectedCount := d.count + shareCount + 1
			d.addTransactions(&peer{}, slices.Concat(repeatTransaction(protocol.Transfer{}, 0, 1000), repeatTransaction(protocol.Signal{}, 0, 1)),
				initialBlockLimit, validatorCount)
			require.GreaterOrEqual(t, d.count, expectedCount)
			require.True(t, rules.IsSystemTransaction(d.unverified[d.count-1]))
		}
	}
}
