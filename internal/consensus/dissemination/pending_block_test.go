package dissemination

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

const blockLimit = 24_000

func TestOneSenderCannotFillThePendingBlock(t *testing.T) {
	const validatorCount, shareCount = 150, 40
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
			block, faulty := newPendingBlock(nil), &peers.Peer{}
			addTransactions := func(sender *peers.Peer, transactions sigverify.HintedList) {
				block.addBatch(sender, wire.Forward{Transactions: transactions}, blockLimit, shareCount, reservedPendingSize/validatorCount)
			}
			addTransactions(faulty, buildTransactions(operation, paddingSize, 200_000))
			addTransactions(faulty, buildTransactions(operation, 0, 1000))
			require.LessOrEqual(t, block.count, blockLimit)

			// Another sender gets its share, and its signal even beyond that.
			expectedCount := block.count + shareCount + 1
			addTransactions(&peers.Peer{}, slices.Concat(buildTransactions(protocol.Transfer{}, 0, 1000), buildTransactions(protocol.Signal{}, 0, 1)))
			require.GreaterOrEqual(t, block.count, expectedCount)
			require.True(t, rules.IsSystemTransaction(block.queued[0].Transaction))
			require.Equal(t, nonce, block.queued[0].Nonce())
		}
	}
}

func TestPendingBlockAwaitsOnlyTheLastBatchesThatMatter(t *testing.T) {
	large, small := &peers.Peer{}, &peers.Peer{}
	block := pendingBlock{count: 1000, usageBySender: map[*peers.Peer]senderUsage{large: {count: 950}, small: {count: 50}}}
	require.False(t, block.isComplete())
	block.addBatch(large, wire.Forward{IsLast: true}, blockLimit, 1, 0)
	require.True(t, block.isComplete())
	block.usageBySender[small] = senderUsage{count: 51}
	require.False(t, block.isComplete())
}

func TestPendingBlockDoesNotRetainAMessageForOneOfItsTransactions(t *testing.T) {
	duplicates := slices.Repeat(buildUnsignedTransactions(t, 1, 1000), 1000)
	encoded := codec.Encode(duplicates)
	block := newPendingBlock(nil)
	block.addBatch(&peers.Peer{}, wire.Forward{Transactions: sigverify.ReadHintedList(codec.NewReader(encoded))}, blockLimit, 1, 0)
	for index := range encoded {
		encoded[index]++
	}
	require.Equal(t, codec.Encode(duplicates[:1]), codec.Encode(block.queued))
}

func TestOneSenderCannotTakeAllCredit(t *testing.T) {
	block, faulty := newPendingBlock(nil), &peers.Peer{}
	require.Equal(t, 500, block.grantCredit(faulty, 5000, 1000))
	require.Zero(t, block.grantCredit(faulty, 5000, 1000))
	require.Equal(t, 200, block.grantCredit(&peers.Peer{}, 200, 1000))
}

// buildUnsignedTransactions returns count distinct transactions with payloadSize bytes of payload.
func buildUnsignedTransactions(t *testing.T, count, payloadSize int) sigverify.HintedList {
	t.Helper()
	list := make(sigverify.HintedList, count)
	for index := range list {
		var err error
		body := protocol.Body{Nonce: uint64(index), Signers: []protocol.PublicKey{{}}, Payload: make([]byte, payloadSize)}
		list[index].Transaction, err = body.AttachSignatures(protocol.Signature{})
		require.NoError(t, err)
	}
	return list
}
