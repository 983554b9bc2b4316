package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
)

func TestBatchedDerivationMatchesSingleDerivation(t *testing.T) {
	transactions := make(protocol.Transactions, 150)
	for index := range transactions {
		var err error
		transactions[index], err = protocol.Body{Signers: []protocol.PublicKey{{byte(index)}}}.AttachSignatures(protocol.Signature{})
		require.NoError(t, err)
	}
	var actual protocol.KeyList
	var expected []protocol.Hash
	for index, address := range transactions.SignerAddresses() {
		require.Equal(t, transactions[index].Signer(0).Address(), address)
		asset, key := protocol.AssetID(index), protocol.IdempotencyKey{Series: protocol.Series{1}, Index: uint64(100 * index)}
		actual.AddBalanceKey(&address, asset)
		actual.AddSupplyKey(asset)
		actual.AddSignersKey(&address)
		keyed.AddStateKey(&actual, &address, key)
		expected = append(expected, protocol.ComputeBalanceKey(address, asset), protocol.ComputeSupplyKey(asset),
			protocol.ComputeSignersKey(address), keyed.ComputeStateKey(address, key))
	}
	require.Equal(t, 4*len(transactions), actual.Len())
	require.Equal(t, expected, actual.ComputeKeys())
}
