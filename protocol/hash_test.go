package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

func TestPairsAreHashedInPlace(t *testing.T) {
	for parentCount := range 40 {
		children, expected := make([]protocol.Hash, 2*parentCount), make([]protocol.Hash, parentCount)
		for index := range expected {
			children[2*index], children[2*index+1] = protocol.Hash{1, byte(index)}, protocol.Hash{2, byte(index)}
			expected[index] = protocol.ComputePairHash(protocol.DomainStateNode, children[2*index], children[2*index+1])
		}
		protocol.ComputePairHashes(protocol.DomainStateNode, children, children[:parentCount])
		require.Equal(t, expected, children[:parentCount])
	}
}

func createUnsignedTransactions(t testing.TB, count, payloadSizeStep int) (list protocol.Transactions) {
	for index := range count {
		body := protocol.Body{ExpiryMs: uint64(index), Signers: make([]protocol.PublicKey, 1), Payload: make([]byte, 52+index*payloadSizeStep)}
		transaction, err := body.AttachSignatures(protocol.Signature{})
		require.NoError(t, err)
		list = append(list, transaction)
	}
	return list
}

func TestListsDecodeToTheSameIDs(t *testing.T) {
	expected := createUnsignedTransactions(t, 150, 3)
	actual, err := codec.Decode(codec.Encode(expected), protocol.ReadTransactions)
	require.NoError(t, err)
	require.Equal(t, expected, actual)

	var encoded [][]byte
	for _, transaction := range expected {
		encoded = append(encoded, transaction.Bytes())
	}
	expected[70], encoded[70] = nil, []byte{1}
	actual, decodeErrors := protocol.DecodeEachTransaction(encoded)
	require.Equal(t, expected, actual)
	for index, err := range decodeErrors {
		require.Equal(t, index == 70, err != nil)
	}
}

func BenchmarkBlockHashing(b *testing.B) {
	const count = 10_000
	transactions, results := createUnsignedTransactions(b, count, 0), make([]protocol.Result, count)
	encoded := codec.Encode(transactions)
	for name, runOnce := range map[string]func(){
		"decode":   func() { protocol.ReadTransactions(codec.NewReader(encoded)) },
		"payload":  func() { transactions.ComputeHash() },
		"receipts": func() { protocol.NewReceiptsTree(results) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				runOnce()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*count), "ns/transaction")
		})
	}
}
