package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/api"
	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/trie"
)

type partlyPrunedNode struct {
	*apitest.Node
	earliestHeight uint64
}

func (n partlyPrunedNode) ReadEncodedBlock(height uint64) ([]byte, error) {
	if height < n.earliestHeight {
		return nil, protocol.NewRefusal(protocol.RefusalPruned, "test")
	}
	return n.Node.ReadEncodedBlock(height)
}

func TestPaymentsOfASharedRangeAreResolved(t *testing.T) {
	t.Parallel()
	const heightsPerPayment = 10
	c := newCluster(t, 0)
	c.startNode(func(node *apitest.Node) api.Backend { return partlyPrunedNode{node, heightsPerPayment + 1} })
	ledger := c.newClient(Config{HedgeDelay: inactiveHedgeDelay, RetryTimeout: time.Hour})
	payer := protocol.NewKeyFromSeed([32]byte{1})
	account := payer.PublicKey().Address()
	newTransfer := func(index, amount uint64) keyed.Transfer {
		key := protocol.IdempotencyKey{Series: [16]byte{1}, Index: index}
		return keyed.Transfer{Transfer: protocol.Transfer{To: protocol.Address{1}, Amount: protocol.NewAmount(amount)}, Details: keyed.Details{Key: key}}
	}
	var keyRange keyed.KeyRange
	for index := range uint64(4) {
		transfer := newTransfer(index, 10)
		transaction, err := protocol.NewBody(c.Genesis, uint64(time.Now().Add(time.Minute).UnixMilli()), 0, transfer, payer.PublicKey()).Sign(payer)
		require.NoError(t, err)
		results := submitAll(t.Context(), ledger, protocol.Transactions{transaction})
		c.waitForPending(0, 1)
		keyRange.CloseKey(index, keyed.StatusConsumed, index*heightsPerPayment+1)
		c.CommitBlock(apitest.BlockOptions{Writes: []trie.Entry{{Key: keyed.ComputeStateKey(account, transfer.Key), Value: codec.Encode(&keyRange)}}})
		require.NoError(t, (<-results).err)
		c.commitBlocks(heightsPerPayment - 1)
	}

	resolutions, err := ledger.ResolvePayments(t.Context(), account, []protocol.Operation{
		newTransfer(0, 10), newTransfer(1, 10), newTransfer(1, 900), newTransfer(2, 900), newTransfer(3, 10), newTransfer(4, 10),
	})
	require.NoError(t, err)
	for index, expected := range []PaymentStatus{PaymentConsumed, PaymentPaid, PaymentConflict, PaymentConflict, PaymentPaid, PaymentOpen} {
		require.Equal(t, expected, resolutions[index].Status, index)
	}
}
