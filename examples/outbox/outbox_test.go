package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/protocol"
)

// startOutbox returns an outbox with one payment, whose first node refuses it with code.
func startOutbox(t *testing.T, code protocol.RefusalCode, nodeCount int) *outbox {
	network := apitest.NewNetwork(t, 4)
	network.CommitBlock(apitest.BlockOptions{})
	network.StartCommitting(10*time.Millisecond, apitest.BlockOptions{})
	config := client.Config{Genesis: network.Genesis}
	for index := range nodeCount {
		node := network.AddNode()
		if index == 0 {
			node.SetBehavior(apitest.Behavior{Refusal: protocol.NewRefusal(code, "test")})
		}
		config.Endpoints = append(config.Endpoints, apitest.StartServer(t, node).Address)
	}
	ledger, err := client.New(config)
	require.NoError(t, err)
	t.Cleanup(ledger.Close)
	database, err := openDatabase(t.TempDir())
	require.NoError(t, err)
	o := &outbox{
		database: database, ledger: ledger, nodeCount: nodeCount, signer: protocol.GenerateKey(), validity: time.Minute,
		nextKey: protocol.IdempotencyKey{Series: client.GenerateSeries()}, reportStep: func(*record, string) {},
	}
	require.NoError(t, o.addPayment("rent", protocol.Transfer{To: protocol.Address{1}, Amount: protocol.NewAmount(1)}))
	return o
}

func TestOneNodesRefusalDoesNotBlockTheOutbox(t *testing.T) {
	o := startOutbox(t, protocol.RefusalUnknownSender, 2)
	require.NoError(t, o.payPending(t.Context()))
	require.Equal(t, statusPaid, o.database.records[0].Status)
}

func TestDistantExpiryIsNotSubmittedAgain(t *testing.T) {
	o := startOutbox(t, protocol.RefusalExpiryTooFar, 1)
	require.Equal(t, protocol.RefusalExpiryTooFar, client.GetRefusalCode(o.payPending(t.Context())))
	require.Equal(t, statusPending, o.database.records[0].Status)
	require.Nil(t, o.database.records[0].Transaction)
}

func TestPendingRecordIsBoundToItsNetworkAndAccount(t *testing.T) {
	o := startOutbox(t, protocol.RefusalUnknownSender, 2)
	otherAccount, otherNetwork, pending := *o, *o, o.database.records[0]
	otherAccount.signer = protocol.GenerateKey()
	ledger, err := client.New(client.Config{Genesis: protocol.Hash{1}, Endpoints: []string{"127.0.0.1:0"}})
	require.NoError(t, err)
	ledger.Close()
	otherNetwork.ledger = ledger
	for range 2 {
		require.ErrorContains(t, otherAccount.payPending(t.Context()), "is pending for account")
		require.ErrorContains(t, otherNetwork.payPending(t.Context()), "is pending for account")
		require.ErrorContains(t, otherNetwork.addPayment("fee", pending.Transfer), "is pending for account")
		// The second iteration has a record of an earlier build, in which only the transaction names them.
		require.NoError(t, o.signRecord(t.Context(), pending))
		*pending = record{ID: pending.ID, Transfer: pending.Transfer, Key: pending.Key, Status: pending.Status, Transaction: pending.Transaction}
	}
	require.NoError(t, o.payPending(t.Context()))
	require.Equal(t, statusPaid, pending.Status)
}
