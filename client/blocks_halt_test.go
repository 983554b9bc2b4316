package client

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/api"
	"nerova.example/ledger/internal/node/api/apitest"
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
