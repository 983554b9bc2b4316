package payload

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

func TestWriteTransactionsEqualsEncodeTo(t *testing.T) {
	var transactions protocol.Transactions
	for index := range 3*chunkLength + 1 {
		body := protocol.Body{Nonce: uint64(index), Signers: make([]protocol.PublicKey, 1), Payload: bytes.Repeat([]byte{byte(index)}, index%97)}
		transaction, err := body.AttachSignatures(protocol.Signature{1})
		require.NoError(t, err)
		transactions = append(transactions, transaction)
	}
	var actual codec.Writer
	for _, count := range []int{chunkLength, len(transactions), 0, 1, chunkLength - 1, chunkLength + 1} {
		expected := codec.Writer("prefix")
		transactions[:count].EncodeTo(&expected)
		actual = append(actual[:0], "prefix"...)
		WriteTransactions(&actual, transactions[:count])
		require.True(t, bytes.Equal(expected, actual), "count %d", count)
	}
}
