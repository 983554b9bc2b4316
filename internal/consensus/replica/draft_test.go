package replica

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

func TestOneSenderCannotFillTheDraft(t *testing.T) {
	const validatorCount = 150
	key, nonce := protocol.GenerateKey(), uint64(0)
	buildTransactions := func(operation protocol.Operation, paddingSize, count int) sigverify.HintedList {
		body := protocol.NewBody(protocol.Hash{1}, 1, 0, operation, key.PublicKey())
		body.Payload = append(body.Payload, make([]byte, paddingSize)...)
		transactions := make(sigverify.HintedList, min(count, 2*protocol.MaxPayloadSize/(paddingSize+1)))
		for index := range transactions {
			var err error
			nonce++
			body.Nonce = nonce
			transactions[index].Transaction, err = body.AttachSignatures(protocol.Signature{})
			require.NoError(t, err)
		}
		return transactions
	}
	for _, operation := range []protocol.Operation{protocol.Transfer{}, protocol.Signal{}} {
		for _, paddingSize := range []int{0, protocol.MaxTransactionSize / 2} {
			d, faulty := newDraft(), &peer{}
			addTransactions := func(sender *peer, transactions sigverify.HintedList) {
				d.addBatch(sender, wire.Forward{Transactions: transactions}, initialBlockLimit, validatorCount)
			}
			addTransactions(faulty, buildTransactions(operation, paddingSize, 200_000))
			addTransactions(faulty, buildTransactions(operation, 0, 1000))
			require.LessOrEqual(t, d.count, initialBlockLimit)

			// Another sender gets its share, and its signal even beyond that.
			const shareCount = initialBlockLimit / (4 * validatorCount)
			expectedCount := d.count + shareCount + 1
			addTransactions(&peer{}, slices.Concat(buildTransactions(protocol.Transfer{}, 0, 1000), buildTransactions(protocol.Signal{}, 0, 1)))
			require.GreaterOrEqual(t, d.count, expectedCount)
			require.True(t, rules.IsSystemTransaction(d.queued[0].Transaction))
			require.Equal(t, nonce, d.queued[0].Nonce())
		}
	}
}

func TestDraftAwaitsOnlyTheLastBatchesThatMatter(t *testing.T) {
	large, small := &peer{}, &peer{}
	d := draft{count: 1000, usageBySender: map[*peer]draftUsage{large: {count: 950}, small: {count: 50}}}
	require.False(t, d.isComplete())
	d.addBatch(large, wire.Forward{IsLast: true}, initialBlockLimit, 4)
	require.True(t, d.isComplete())
	d.usageBySender[small] = draftUsage{count: 51}
	require.False(t, d.isComplete())
}

func TestDraftDoesNotRetainAMessageForOneOfItsTransactions(t *testing.T) {
	duplicates := slices.Repeat(buildUnsignedTransactions(t, 1, 1000), 1000)
	encoded := codec.Encode(duplicates)
	d := newDraft()
	d.addBatch(&peer{}, wire.Forward{Transactions: sigverify.ReadHintedList(codec.NewReader(encoded))}, initialBlockLimit, 4)
	for index := range encoded {
		encoded[index]++
	}
	require.Equal(t, codec.Encode(duplicates[:1]), codec.Encode(d.queued))
}

func TestOneSenderCannotTakeAllCredit(t *testing.T) {
	d, faulty := newDraft(), &peer{}
	require.Equal(t, 500, d.grantCredit(faulty, 5000, 1000))
	require.Zero(t, d.grantCredit(faulty, 5000, 1000))
	require.Equal(t, 200, d.grantCredit(&peer{}, 200, 1000))
}
