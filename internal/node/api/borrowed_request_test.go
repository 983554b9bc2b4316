package api

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
)

func FuzzBorrowedRequestEqualsTheDecodedOne(f *testing.F) {
	valid, err := proto.Marshal(&nerovav1.SettleRequest{Transactions: [][]byte{{1, 2}, {}, {3}}, TransactionIds: []string{"ab"}, MaxBlockTimeMs: 7})
	require.NoError(f, err)
	f.Add(valid)
	f.Add(valid[:3])
	f.Add([]byte{0x18, 1, 0x0a, 1, 5, 0x08, 9, 0x22, 1, 6, 0x0a, 1, 7}) // Unordered fields, a wrong wire type and an unknown field.
	f.Add([]byte{0x12, 1, 0xff})                                        // An ID that is not UTF-8.
	f.Fuzz(func(t *testing.T, data []byte) {
		expected, actual := &nerovav1.SettleRequest{}, &borrowedRequest{SettleRequest: &nerovav1.SettleRequest{}}
		if err := (protobufCodec{}).Unmarshal(data, expected); err != nil {
			require.Error(t, protobufCodec{}.Unmarshal(data, actual))
			return
		}
		require.NoError(t, protobufCodec{}.Unmarshal(data, actual))
		require.True(t, proto.Equal(expected, actual.SettleRequest))
		actual.Transactions = actual.releaseBuffer(actual.GetTransactions())
		require.NoError(t, protobufCodec{}.Unmarshal(valid, &borrowedRequest{SettleRequest: &nerovav1.SettleRequest{}})) // It may reuse the buffer.
		require.True(t, proto.Equal(expected, actual.SettleRequest))
	})
}

func TestBorrowedRequestAcceptsJSON(t *testing.T) {
	request := &borrowedRequest{SettleRequest: &nerovav1.SettleRequest{}}
	require.NoError(t, jsonCodec("json").Unmarshal([]byte(`{"transactions": ["AQ=="]}`), request))
	require.Equal(t, [][]byte{{1}}, request.releaseBuffer(request.GetTransactions()))
}
