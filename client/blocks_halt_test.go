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
)

// quorumlessNode refuses to wait for a block while remainingRefusals lasts, as a node without a quorum does.
type quorumlessNode struct {
	*apitest.Node
	remainingRefusals *atomic.Int64
}

func (n quorumlessNode) WaitForHeight(ctx context.Context, height uint64) error {
	if n.remainingRefusals.Add(-1) >= 0 {
		return protocol.NewRefusal(protocol.RefusalUnavailable, "connected to no more than two thirds of power")
	}
	return n.Node.WaitForHeight(ctx, height)
}

func TestBlockStreamOutlastsALossOfTheQuorum(t *testing.T) {
	t.Parallel()
	var remainingRefusals atomic.Int64
	c := newCluster(t, 0)
	c.startNode(func(node *apitest.Node) api.Backend { return quorumlessNode{node, &remainingRefusals} })
	c.commitBlocks(1)
	ledger := c.newClient(Config{RetryTimeout: time.Nanosecond})
	remainingRefusals.Store(5)

	var streamErr error
	for _, err := range ledger.StreamBlocks(newTestContext(t), BlockRange{From: 1, To: 1}) {
		streamErr = err
	}
	require.NoError(t, streamErr)
}

// denyingService denies blocks. With stateError, it also fails reads of the state.
type denyingService struct {
	nerovav1connect.LedgerServiceClient
	stateError error
}

var errDenied = connect.NewError(connect.CodePermissionDenied, errors.New("denied"))

func (denyingService) StreamBlocks(context.Context, *nerovav1.StreamBlocksRequest) (*connect.ServerStreamForClient[nerovav1.StreamBlocksResponse], error) {
	return nil, errDenied
}

func (s denyingService) GetState(ctx context.Context, request *nerovav1.GetStateRequest) (*nerovav1.GetStateResponse, error) {
	if s.stateError != nil {
		return nil, s.stateError
	}
	return s.LedgerServiceClient.GetState(ctx, request)
}

func TestBlockStreamReportsADenialAlthoughANodeLags(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		unavailableCount int
		stateError       error
		expected         error
	}{
		"the denying node is current":      {1, nil, errDenied},
		"two nodes lag":                    {2, nil, errDenied},
		"the denying node denies any read": {1, errDenied, errDenied},
		"the denying node confirms a halt": {1, protocol.NewRefusal(protocol.RefusalUnavailable, "no quorum"), nil},
		"two other nodes report a halt":    {2, errDenied, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var remainingRefusals atomic.Int64
			c := newCluster(t, 1)
			for range test.unavailableCount {
				c.startNode(func(node *apitest.Node) api.Backend { return quorumlessNode{node, &remainingRefusals} })
			}
			c.commitBlocks(1)
			ledger := c.newClient(Config{HedgeDelay: 12 * time.Second, RetryTimeout: time.Nanosecond})
			ledger.endpoints[0].service = denyingService{ledger.endpoints[0].service, test.stateError}
			remainingRefusals.Store(int64(test.unavailableCount))
			var streamErr error
			for _, err := range ledger.StreamBlocks(t.Context(), BlockRange{From: 1, To: 1}) {
				streamErr = err
			}
			require.ErrorIs(t, streamErr, test.expected)
		})
	}
}

// refusingBlockService refuses block streams with message while remainingRefusals lasts.
type refusingBlockService struct {
	nerovav1connect.LedgerServiceClient
	message           string
	remainingRefusals *atomic.Int64
}

func (s refusingBlockService) StreamBlocks(ctx context.Context, request *nerovav1.StreamBlocksRequest) (*connect.ServerStreamForClient[nerovav1.StreamBlocksResponse], error) {
	if s.remainingRefusals.Add(-1) >= 0 {
		return nil, protocol.NewRefusal(protocol.RefusalUnavailable, "%s", s.message)
	}
	return s.LedgerServiceClient.StreamBlocks(ctx, request)
}

// Node 0 rejects every request, and the other two are unavailable beyond RetryTimeout.
func TestBlockStreamReportsARejectedTokenAlthoughTwoNodesLag(t *testing.T) {
	t.Parallel()
	const lagging, halted = "node status is catching_up: height is 0 of 900", "node status is starting: no quorum"
	for name, test := range map[string]struct {
		messages [2]string
		expected error
	}{
		"both nodes lag":          {[2]string{lagging, lagging}, errDenied},
		"one node reports a halt": {[2]string{lagging, halted}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var remainingRefusals atomic.Int64
			remainingRefusals.Store(2)
			c := newCluster(t, 3)
			c.commitBlocks(1)
			ledger := c.newClient(Config{HedgeDelay: inactiveHedgeDelay, RetryTimeout: time.Nanosecond})
			ledger.endpoints[0].service = denyingService{ledger.endpoints[0].service, errDenied}
			for index, e := range ledger.endpoints[1:] {
				e.service = refusingBlockService{e.service, test.messages[index], &remainingRefusals}
			}
			var streamErr error
			for _, err := range ledger.StreamBlocks(t.Context(), BlockRange{From: 1, To: 1}) {
				streamErr = err
			}
			require.ErrorIs(t, streamErr, test.expected)
		})
	}
}
