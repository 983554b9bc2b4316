package segments

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/consensus/flowcontrol"
	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

const blockLimit = 24_000

func TestOneSenderCannotFillThePendingBlock(t *testing.T) {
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
			block, faulty, correct := newPendingBlock(nil), &peers.Peer{}, &peers.Peer{}
			block.addBatch(faulty, wire.Forward{Transactions: buildTransactions(operation, paddingSize, 200_000)}, 0, validatorCount)
			block.selectTransactions(flowcontrol.ComputeStreamLimit(blockLimit, finalForwardInterval), blockLimit)

			// Another sender's last batch enters whole, with its signal first.
			batch := slices.Concat(buildTransactions(protocol.Transfer{}, 0, 700), buildTransactions(protocol.Signal{}, 0, 1))
			block.addBatch(correct, wire.Forward{Transactions: batch}, 0, validatorCount)
			block.selectTransactions(blockLimit, blockLimit)
			require.Equal(t, len(batch), len(block.getQueue(correct).selected))
			require.LessOrEqual(t, block.selected.Len(), blockLimit)
			require.LessOrEqual(t, block.size, maxPendingSize)
			sendable, origins := block.takeSendable()
			require.LessOrEqual(t, len(sendable), len(batch)+maxUnverifiedPerSender)
			require.Empty(t, block.getQueue(correct).selected)
			first := sendable[slices.Index(origins, block.getQueue(correct))]
			require.True(t, rules.IsSystemTransaction(first.Transaction))
			require.Equal(t, nonce, first.Nonce())
		}
	}
}

func TestUnverifiedWorkOfOneSenderIsBoundedInSignatures(t *testing.T) {
	body := protocol.NewBody(protocol.Hash{1}, 1, 0, protocol.Transfer{}, make([]protocol.PublicKey, protocol.MaxSigners)...)
	const expectedCount = maxUnverifiedPerSender / protocol.MaxSigners
	block, transactions := newPendingBlock(nil), make(sigverify.HintedList, 2*expectedCount)
	for index := range transactions {
		var err error
		body.Nonce++
		transactions[index].Transaction, err = body.AttachSignatures(make([]protocol.Signature, protocol.MaxSigners)...)
		require.NoError(t, err)
	}
	block.addBatch(&peers.Peer{}, wire.Forward{Transactions: transactions}, 0, 4)
	block.selectTransactions(blockLimit, blockLimit)
	for range 2 {
		sent, origins := block.takeSendable()
		require.Equal(t, expectedCount, len(sent))
		withheld, _ := block.takeSendable()
		require.Empty(t, withheld)
		releaseUnverified(sent, origins)
	}
}

func TestPendingBlockIsDividedWithMaxMinFairness(t *testing.T) {
	block, transactions := newPendingBlock(nil), buildUnsignedTransactions(t, 2000, 0)
	for _, count := range []int{900, 700, 50, 250} {
		block.addBatch(&peers.Peer{}, wire.Forward{Transactions: transactions[:count]}, 0, 4)
		transactions = transactions[count:]
	}
	block.selectTransactions(1000, 1000)
	for index, expectedCount := range []int{350, 350, 50, 250} {
		require.Equal(t, expectedCount, len(block.queues[index].selected))
	}
	block.removeSender(block.queues[0].sender)
	block.selectTransactions(1000, 1000)
	require.Equal(t, 700, len(block.queues[1].selected))
}

func TestLowerLimitLeavesNoSenderBelowTheLevelOfAFlood(t *testing.T) {
	block, transactions := newPendingBlock(nil), buildUnsignedTransactions(t, 2000, 0)
	block.addBatch(&peers.Peer{}, wire.Forward{Transactions: transactions[:1000]}, 0, 4)
	block.selectTransactions(400, 1000)
	block.addBatch(&peers.Peer{}, wire.Forward{Transactions: transactions[1000:]}, 0, 4)
	block.selectTransactions(300, 300)
	for _, queue := range block.queues {
		require.Equal(t, 400, len(queue.selected))
	}
}

func TestFloodLeavesAPartOfTheBlockToOtherSenders(t *testing.T) {
	block, faulty, transactions := newPendingBlock(nil), &peers.Peer{}, buildUnsignedTransactions(t, 2000, 0)
	block.addBatch(faulty, wire.Forward{Transactions: transactions[:1000]}, 0, 4)
	block.getQueue(faulty).isFlooding = true
	block.selectTransactions(900, 1000)
	require.Equal(t, 550, block.selected.Len())
	block.addBatch(&peers.Peer{}, wire.Forward{Transactions: transactions[1000:]}, 0, 4)
	block.selectTransactions(900, 1000)
	require.Equal(t, 900, block.selected.Len())
}

func TestPendingBlockSelectsEachSignedCopyOnce(t *testing.T) {
	transactions := buildUnsignedTransactions(t, 2, 0)
	original, committed := transactions[0], transactions[1]
	encoded := slices.Clone(original.Bytes())
	encoded[len(encoded)-1]++
	otherCopy, err := protocol.DecodeTransaction(encoded)
	require.NoError(t, err)
	block := newPendingBlock(nil)
	for range 2 {
		block.addBatch(&peers.Peer{}, wire.Forward{Transactions: sigverify.HintedList{{Transaction: otherCopy}, original, committed}}, 0, 4)
	}
	block.releaseCommitted(protocol.Transactions{committed.Transaction})
	block.selectTransactions(blockLimit, blockLimit)
	sendable, _ := block.takeSendable()
	selected, _ := sendable.Unzip()
	require.Equal(t, protocol.Transactions{otherCopy, original.Transaction}, selected)
	require.True(t, block.hasCopies)

	// Exactly one copy enters the block, whether or not the first is validly signed.
	for expectedIndex, invalidIndexes := range [][]int{nil, {0}} {
		included, err := newValidPayload([]*segment{{transactions: selected, invalidIndexes: invalidIndexes}}).ExcludeRepeatedIDs().AssembleTransactions()
		require.NoError(t, err)
		require.Equal(t, selected[expectedIndex:expectedIndex+1], included)
	}
}

func TestPendingBlockAwaitsOnlyTheLastBatchesThatMatter(t *testing.T) {
	large, small, block := &peers.Peer{}, &peers.Peer{}, newPendingBlock(nil)
	block.addBatch(large, wire.Forward{Transactions: buildUnsignedTransactions(t, 950, 0)}, 0, 4)
	block.addBatch(small, wire.Forward{Transactions: buildUnsignedTransactions(t, 50, 0)}, 0, 4)
	require.False(t, block.isComplete())
	block.addBatch(large, wire.Forward{IsLast: true}, 0, 4)
	require.True(t, block.isComplete())
	block.addBatch(small, wire.Forward{Transactions: buildUnsignedTransactions(t, 1, 0)}, 0, 4)
	require.False(t, block.isComplete())
	block.getQueue(small).isFlooding = true
	require.True(t, block.isComplete())
}

func TestPendingBlockDoesNotRetainAMessageForOneOfItsTransactions(t *testing.T) {
	batch := buildUnsignedTransactions(t, 1001, 1000)
	encoded := codec.Encode(batch)
	block := newPendingBlock(nil)
	block.addBatch(&peers.Peer{}, wire.Forward{Transactions: sigverify.ReadHintedList(codec.NewReader(encoded))}, 1000, 4)
	for index := range encoded {
		encoded[index]++
	}
	require.Equal(t, codec.Encode(batch[1000:]), codec.Encode(block.queues[0].waitingPayments))
}

func TestEachSmallSegmentAboutHalvesTheTimeUntilTheCutoff(t *testing.T) {
	for unitsPerMs, expected := range map[int][]int{1: {75}, 3: {435, 75}, 20: {795, 435, 255, 75}, 50: {795, 615, 435, 255, 75}} {
		var actual []int
		streamedMs := 2000
		for _, leftMs := range []int{795, 615, 435, 255, 75} {
			if isSegmentDue(time.Duration(streamedMs-leftMs)*time.Millisecond, time.Duration(leftMs)*time.Millisecond, (min(streamedMs, 1000)-leftMs)*unitsPerMs) {
				actual, streamedMs = append(actual, leftMs), leftMs
			}
		}
		require.Equal(t, expected, actual)
	}
}

func TestOneSenderCannotTakeAllCredit(t *testing.T) {
	block, faulty := newPendingBlock(nil), &peers.Peer{}
	require.Equal(t, 500, block.grantCredit(faulty, 5000, 1000))
	require.Zero(t, block.grantCredit(faulty, 5000, 1000))
	require.Equal(t, 200, block.grantCredit(&peers.Peer{}, 200, 1000))
}

// buildUnsignedTransactions returns transactions with payloadSize bytes of payload, which expire at 1 to count ms.
func buildUnsignedTransactions(t *testing.T, count, payloadSize int) sigverify.HintedList {
	t.Helper()
	list := make(sigverify.HintedList, count)
	for index := range list {
		var err error
		body := protocol.Body{ExpiryMs: uint64(index) + 1, Signers: []protocol.PublicKey{{}}, Payload: make([]byte, payloadSize)}
		list[index].Transaction, err = body.AttachSignatures(protocol.Signature{})
		require.NoError(t, err)
	}
	return list
}
