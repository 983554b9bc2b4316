package client

import (
	"context"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/node/api"
	"nerova.example/ledger/internal/node/api/apitest"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/proto/nerova/v1/nerovav1connect"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

// countingService counts the calls of GetBalances, which a node before release 5 lacks.
type countingService struct {
	nerovav1connect.LedgerServiceClient
	callCount  atomic.Int32
	isRelease4 bool
}

func (s *countingService) GetBalances(ctx context.Context, request *nerovav1.GetBalancesRequest) (*nerovav1.GetBalancesResponse, error) {
	if s.callCount.Add(1); s.isRelease4 {
		return nil, connect.NewError(connect.CodeUnimplemented, nil)
	}
	return s.LedgerServiceClient.GetBalances(ctx, request)
}

func TestBalancesArePagedAndVerified(t *testing.T) {
	t.Parallel()
	c, account := newCluster(t, 0), protocol.Address{1}
	c.startNode(func(node *apitest.Node) api.Backend { return openKeyForger{node} })
	c.startNode(nil)
	const firstAsset, count = 3, 2*maxBalancesPerCall + 1
	var writes []trie.Entry
	for index := 0; index < count; index += 50 {
		writes = append(writes, genesis.NewBalanceEntry(account, protocol.AssetID(firstAsset+index), protocol.NewAmount(uint64(index))))
	}
	c.CommitBlock(apitest.BlockOptions{Writes: writes})
	for _, isRelease4 := range []bool{false, true} {
		ledger := c.newClient(Config{HedgeDelay: inactiveHedgeDelay})
		service := &countingService{LedgerServiceClient: ledger.endpoints[1].service, isRelease4: isRelease4}
		ledger.endpoints[1].service = service
		balances, err := ledger.GetBalances(t.Context(), account, firstAsset, count)
		require.NoError(t, err)
		require.EqualValues(t, 3, service.callCount.Load())
		require.Len(t, balances, count)
		for index, balance := range balances {
			if require.Equal(t, index%50 == 0, balance.Exists); balance.Exists {
				require.Equal(t, protocol.NewAmount(uint64(index)), balance.Amount)
			}
		}
	}
	_, err := c.newClient(Config{}).GetBalances(t.Context(), account, protocol.MaxAssets, 1)
	require.ErrorContains(t, err, "asset_count is 1 from asset")
}
