package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/api/apitest"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

// slowStatementService never completes a page of over 10 entries, and cancels the test at the tenth such request.
type slowStatementService struct {
	statementService
	timeoutCount int
	cancel       context.CancelFunc
}

func (s *slowStatementService) GetStatement(ctx context.Context, request *nerovav1.GetStatementRequest) (*nerovav1.GetStatementResponse, error) {
	if request.GetPageSize() <= 10 {
		return s.statementService.GetStatement(ctx, request)
	}
	if s.timeoutCount++; s.timeoutCount == 10 {
		s.cancel()
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestStatementPagesShrinkOnASlowLink(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	ledger := c.newClient(Config{HedgeDelay: 250 * time.Millisecond, RetryTimeout: time.Hour})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	e := ledger.endpoints[0]
	e.service = &slowStatementService{statementService: statementService{LedgerServiceClient: e.service, latest: c.CommitBlock(apitest.BlockOptions{})}, cancel: cancel}

	require.NoError(t, ledger.visitStatement(ctx, protocol.Address{1}, BlockRange{From: 1, To: 1}, nil))
	for batch, err := range ledger.StreamCredits(ctx, CreditQuery{Accounts: map[protocol.Address]bool{{1}: true}, ToHeight: 1, UsesIndex: true}) {
		require.NoError(t, err)
		require.Equal(t, Position{Height: 2}, batch.Next)
	}
}
