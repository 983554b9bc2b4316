package client

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/api/apitest"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/proto/nerova/v1/nerovav1connect"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/payment"
	"nerova.example/ledger/protocol/settlement"
)

type statementCounter struct {
	nerovav1connect.LedgerServiceClient
	callCount atomic.Int64
}

func (s *statementCounter) GetStatement(ctx context.Context, request *nerovav1.GetStatementRequest) (*nerovav1.GetStatementResponse, error) {
	s.callCount.Add(1)
	return s.LedgerServiceClient.GetStatement(ctx, request)
}

func TestPaymentsShareOneReadOfAStatement(t *testing.T) {
	network := apitest.NewNetwork(t, 4)
	node := network.AddNode()
	network.CommitBlock(apitest.BlockOptions{})
	ledger, err := New(Config{Endpoints: []string{apitest.StartServer(t, node).Address}, Genesis: network.Genesis})
	require.NoError(t, err)
	defer ledger.Close()
	counter := &statementCounter{LedgerServiceClient: ledger.endpoints[0].service}
	ledger.endpoints[0].service = counter
	for expectedCount := range int64(2) {
		network.CommitBlock(apitest.BlockOptions{})
		require.NoError(t, ledger.WaitForHeight(t.Context(), node.GetLastHeader().Header.Height))
		for range 10 {
			ledger.listRecentPayments(t.Context(), protocol.Address{1})
		}
		require.Equal(t, expectedCount+1, counter.callCount.Load())
	}
}

// commitStatementBlock commits operation alone in a block, which it returns as a part of a statement.
func (c *cluster) commitStatementBlock(payer *protocol.PrivateKey, operation protocol.Operation) []*nerovav1.StatementBlock {
	transaction, err := protocol.NewBody(c.Genesis, uint64(time.Now().Add(time.Minute).UnixMilli()), 0, operation, payer.PublicKey()).Sign(payer)
	require.NoError(c.t, err)
	results := submitAll(c.t.Context(), c.newClient(Config{HedgeDelay: inactiveHedgeDelay}), protocol.Transactions{transaction})
	c.waitForPending(0, 1)
	c.CommitBlock(apitest.BlockOptions{})
	result := <-results
	require.NoError(c.t, result.err)
	entry := &nerovav1.StatementEntry{Transaction: transaction.Bytes(), Receipt: &nerovav1.Receipt{Result: codec.Encode(result.receipt.Result)}}
	return []*nerovav1.StatementBlock{{CertifiedHeader: codec.Encode(result.receipt.Block), Entries: []*nerovav1.StatementEntry{entry}}}
}

func TestSearchKeepsItsPaymentsWhenALaterPageFails(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	ledger, payer := c.newClient(Config{HedgeDelay: inactiveHedgeDelay}), protocol.NewKeyFromSeed([32]byte{1})
	blocks := c.commitStatementBlock(payer, keyed.Transfer{
		Transfer: protocol.Transfer{To: protocol.Address{1}, Amount: protocol.NewAmount(1)},
		Details:  keyed.Details{Key: protocol.IdempotencyKey{Series: [16]byte{1}}},
	})
	statementService{latest: c.CommitBlock(apitest.BlockOptions{}), editPage: func(request *nerovav1.GetStatementRequest, page *nerovav1.GetStatementResponse) error {
		if request.GetFromHeight() > 1 {
			return protocol.NewRefusal(protocol.RefusalUnavailable, "test")
		}
		page.Blocks, page.HasMore, page.NextHeight = blocks, true, 2
		return nil
	}}.installAt(ledger.endpoints[0])
	for range 2 {
		latest := c.CommitBlock(apitest.BlockOptions{})
		require.NoError(t, ledger.WaitForHeight(t.Context(), latest.Header.Height))
		require.Len(t, ledger.listRecentPayments(t.Context(), payer.PublicKey().Address()), 1)
	}
}

func TestCorrectionWithoutTheFirstPayerOfRelease4IsNotPaid(t *testing.T) {
	t.Parallel()
	c, amount := newCluster(t, 1), protocol.NewAmount(1)
	c.CommitBlock(apitest.BlockOptions{NextVersion: keyed.Version})
	c.commitBlocks(1)
	ledger, owner := c.newClient(Config{HedgeDelay: inactiveHedgeDelay}), protocol.Address{1}
	newSwap := func(counterparty protocol.Address) Payment {
		return Payment{ID: "swap", Operation: settlement.Settlement{Legs: []settlement.Leg{
			{From: counterparty, To: owner, Amount: amount}, {From: owner, To: protocol.Address{9}, Amount: amount},
		}}}
	}
	original := newSwap(protocol.Address{2})
	_, paid, err := original.attachKey(original.Operation, payment.DeriveRelease4Key(original.ID, original.Operation, ""))
	require.NoError(t, err)
	ledger.searches.getStatement(owner).addPayments([]payment.Payment{paid})
	_, _, err = ledger.PreparePayment(t.Context(), newSwap(protocol.Address{3}))
	require.ErrorContains(t, err, "release 4 has paid")
	_, _, err = ledger.PreparePayment(t.Context(), Payment{ID: "swap", From: owner, Operation: protocol.Transfer{To: protocol.Address{8}, Amount: amount}})
	require.NoError(t, err, "release 4 did not use the owner's ID")
}
