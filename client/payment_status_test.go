package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/api"
	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/payment"
	"nerova.example/ledger/protocol/trie"
)

type prunedNode struct{ *apitest.Node }

func (prunedNode) ReadEncodedBlock(uint64) ([]byte, error) {
	return nil, protocol.NewRefusal(protocol.RefusalPruned, "test")
}

func TestPaymentIsPaidOnlyWithAMatchingSuccessfulTransaction(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 0)
	c.startNode(func(node *apitest.Node) api.Backend { return prunedNode{node} })
	prunedLedger := c.newClient(Config{HedgeDelay: inactiveHedgeDelay})
	c.startNode(nil)
	payer, otherPayer := protocol.NewKeyFromSeed([32]byte{1}), protocol.NewKeyFromSeed([32]byte{2})
	account := payer.PublicKey().Address()
	newTransfer := func(idText string, amount uint64) keyed.Transfer {
		id, err := payment.ParseID(idText)
		require.NoError(t, err)
		return keyed.Transfer{Transfer: protocol.Transfer{To: protocol.Address{1}, Amount: protocol.NewAmount(amount)}, Details: keyed.Details{Key: id.Key()}}
	}
	signTransfer := func(amount uint64, key *protocol.PrivateKey) *protocol.Transaction {
		transaction, err := protocol.NewBody(c.Genesis, uint64(time.Now().Add(time.Minute).UnixMilli()), 0, newTransfer("rent", amount), key.PublicKey()).Sign(key)
		require.NoError(t, err)
		return transaction
	}
	paid, failed, foreign := signTransfer(1, payer), signTransfer(2, payer), signTransfer(3, otherPayer)
	submitAll(t.Context(), prunedLedger, protocol.Transactions{paid, failed, foreign})
	c.waitForPending(0, 3)
	c.CommitBlock(apitest.BlockOptions{
		Writes: []trie.Entry{newKeyEntry(account, newTransfer("rent", 1).Key, keyed.StatusConsumed), newKeyEntry(account, newTransfer("fee", 1).Key, keyed.StatusCanceled)},
		Execute: func(transaction *protocol.Transaction) (code protocol.ResultCode, _ []trie.Entry) {
			if transaction.ID() == failed.ID() {
				code = protocol.ResultKeyConsumed
			}
			return code, nil
		},
	})

	resolutions, err := c.newClient(Config{HedgeDelay: inactiveHedgeDelay}).ResolvePayments(t.Context(), account, []protocol.Operation{
		newTransfer("rent", 1), newTransfer("rent", 2), newTransfer("rent", 3), newTransfer("fee", 1), newTransfer("tax", 1),
	})
	require.NoError(t, err)
	for index, expected := range []PaymentStatus{PaymentPaid, PaymentConflict, PaymentConflict, PaymentCanceled, PaymentOpen} {
		require.Equal(t, expected, resolutions[index].Status, index)
	}
	for _, resolution := range resolutions[:3] {
		require.Equal(t, paid.ID(), resolution.Consumer.Body.ComputeID())
		require.Equal(t, paid.ID(), resolution.Consumer.Receipt.Result.ID)
		require.NoError(t, resolution.Consumer.Receipt.VerifyInclusion())
	}

	c.StartCommitting(5*time.Millisecond, apitest.BlockOptions{ResultCode: protocol.ResultKeyConsumed})
	result, err := prunedLedger.PayOnce(t.Context(), Payment{ID: "rent", Operation: newTransfer("rent", 1).Transfer}, payer)
	require.ErrorIs(t, err, ErrPaymentConsumed)
	require.Equal(t, PaymentConsumed, result.Status)
	require.False(t, result.IsPaid)
}
