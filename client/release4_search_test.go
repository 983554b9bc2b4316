package client

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/api/apitest"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/proto/nerova/v1/nerovav1connect"
	"nerova.example/ledger/protocol"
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
