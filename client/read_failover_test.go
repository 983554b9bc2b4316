package client

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/api"
	"nerova.example/ledger/internal/node/api/apitest"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/proto/nerova/v1/nerovav1connect"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// statementService replaces a node's statements, and with isLimited denies whole blocks.
type statementService struct {
	nerovav1connect.LedgerServiceClient
	latest    protocol.Checkpoint
	isLimited bool
	editPage  func(*nerovav1.GetStatementRequest, *nerovav1.GetStatementResponse) error
}

func (s statementService) GetStatement(_ context.Context, request *nerovav1.GetStatementRequest) (*nerovav1.GetStatementResponse, error) {
	page := &nerovav1.GetStatementResponse{LatestHeight: s.latest.Header.Height, LatestCertifiedHeader: codec.Encode(&s.latest.CertifiedHeader)}
	if s.editPage == nil {
		return page, nil
	}
	return page, s.editPage(request, page)
}

func (s statementService) StreamBlocks(ctx context.Context, request *nerovav1.StreamBlocksRequest) (*connect.ServerStreamForClient[nerovav1.StreamBlocksResponse], error) {
	if s.isLimited {
		return nil, connect.NewError(connect.CodePermissionDenied, errors.New("token is limited"))
	}
	return s.LedgerServiceClient.StreamBlocks(ctx, request)
}

func (s statementService) installAt(e *endpoint) {
	s.LedgerServiceClient = e.service
	e.service = s
}

func newTestContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
	t.Cleanup(cancel)
	return ctx
}

func TestFailedNodeDoesNotHideThatTheOthersDenyBlocks(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	ledger := c.newClient(Config{HedgeDelay: inactiveHedgeDelay, RetryTimeout: time.Nanosecond})
	statementService{latest: c.CommitBlock(apitest.BlockOptions{}), isLimited: true}.installAt(ledger.endpoints[0])
	c.servers[1].Stop()
	_, err := ledger.fetchConsumers(newTestContext(t), consumerSearch{account: protocol.Address{1}, heights: BlockRange{From: 1, To: 1}})
	require.NoError(t, err)
}

func TestDeniedReadLeavesTheNodeHealthy(t *testing.T) {
	t.Parallel()
	ledger := newCluster(t, 1).newClient(Config{})
	statementService{isLimited: true}.installAt(ledger.endpoints[0])
	for _, err := range ledger.StreamBlocks(t.Context(), BlockRange{}) {
		require.Equal(t, connect.CodePermissionDenied, connect.CodeOf(err))
	}
	require.NoError(t, ledger.endpoints[0].failure)
}

func TestReadOfACommittedBlockEndsAlthoughANodeIsSilent(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 0)
	c.startNode(func(node *apitest.Node) api.Backend { return prunedNode{node} })
	c.startNode(nil)
	c.commitBlocks(1)
	ledger := c.newClient(Config{HedgeDelay: 500 * time.Millisecond, RetryTimeout: time.Nanosecond})
	apitest.WaitUntil(t, func() bool { return ledger.WaitForHeight(t.Context(), 1) == nil })
	c.servers[1].IsPaused.Store(true)
	for _, err := range ledger.StreamBlocks(newTestContext(t), BlockRange{From: 1, To: 1}) {
		requireRefusal(t, protocol.RefusalUnavailable, err)
	}
}

// slowBlockNode delays each block, and counts them.
type slowBlockNode struct {
	*apitest.Node
	blockCount *atomic.Int64
}

func (n slowBlockNode) ReadEncodedBlock(height uint64) ([]byte, error) {
	time.Sleep(300 * time.Millisecond)
	n.blockCount.Add(1)
	return n.Node.ReadEncodedBlock(height)
}

func TestBlockStreamLeavesANodeThatFallsBehind(t *testing.T) {
	t.Parallel()
	const blockCount = 50
	var slowCount atomic.Int64
	c := newCluster(t, 0)
	c.startNode(func(node *apitest.Node) api.Backend { return slowBlockNode{node, &slowCount} })
	c.startNode(nil)
	c.commitBlocks(blockCount)
	for _, err := range c.newClient(Config{}).StreamBlocks(t.Context(), BlockRange{To: blockCount}) {
		require.NoError(t, err)
	}
	require.Less(t, slowCount.Load(), int64(blockCount-10))
}

func TestBlockStreamLeavesASilentNodeBeforeItsTimeout(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	c.commitBlocks(1)
	ledger := c.newClient(Config{})
	stream := ledger.newBlockStream(BlockRange{To: 2}, requestOptions{}, func(*Block, error) bool { return true })
	stream.timeout = time.Hour
	c.servers[0].IsPaused.Store(true)
	require.ErrorIs(t, stream.followEndpoint(newTestContext(t), ledger.endpoints[0]), errSilent)
}

func TestEmptyStatementPagesCannotHoldAReadWithinOneBlock(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	ledger, latest := c.newClient(Config{}), c.CommitBlock(apitest.BlockOptions{})
	statementService{latest: latest, editPage: func(request *nerovav1.GetStatementRequest, page *nerovav1.GetStatementResponse) error {
		page.HasMore, page.NextHeight, page.NextIndex = true, request.GetFromHeight(), request.GetFromIndex()+1
		return nil
	}}.installAt(ledger.endpoints[0])
	statementService{latest: latest}.installAt(ledger.endpoints[1])
	page, err := ledger.GetStatement(t.Context(), StatementQuery{})
	require.NoError(t, err)
	require.Equal(t, Position{Height: 2}, page.Next)
}

func TestCreditStreamWithTheIndexOutlastsAHalt(t *testing.T) {
	t.Parallel()
	c, refusalCount := newCluster(t, 1), 0
	ledger := c.newClient(Config{RetryTimeout: time.Nanosecond})
	statementService{latest: c.CommitBlock(apitest.BlockOptions{}), editPage: func(*nerovav1.GetStatementRequest, *nerovav1.GetStatementResponse) error {
		if refusalCount++; refusalCount <= 2 {
			return protocol.NewRefusal(protocol.RefusalUnavailable, "no quorum")
		}
		return nil
	}}.installAt(ledger.endpoints[0])
	for _, err := range ledger.StreamCredits(t.Context(), CreditQuery{Accounts: map[protocol.Address]bool{{1}: true}, ToHeight: 1, UsesIndex: true}) {
		require.NoError(t, err)
	}
}

func TestChainProofFailsOverFromANodeThatOmitsTransitions(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 0)
	c.startFilteredNode(new(atomic.Int64), 1)
	c.startNode(nil)
	c.CommitBlock(apitest.BlockOptions{NextCommittee: new(apitest.NewCommittee(t, 4))})
	ledger := c.newClient(Config{Checkpoint: new(c.CommitBlock(apitest.BlockOptions{})), HedgeDelay: inactiveHedgeDelay})
	c.commitBlocks(1)
	proof, err := ledger.GetChainProof(t.Context(), []protocol.AssetID{0})
	require.NoError(t, err)
	require.Len(t, proof.Transitions, 1)
}
