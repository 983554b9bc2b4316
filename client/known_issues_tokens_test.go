package client

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/api"
	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/testnet/knownissue"
)

// The network commits blocks, but the only current node rejects the token, and the other two lag beyond RetryTimeout.
func TestBlockStreamReportsARejectedTokenAlthoughTwoNodesLag(t *testing.T) {
	t.Parallel()
	var remainingRefusals atomic.Int64
	c := newCluster(t, 1)
	for range 2 {
		c.startNode(func(node *apitest.Node) api.Backend { return quorumlessNode{node, &remainingRefusals} })
	}
	c.commitBlocks(1)
	ledger := c.newClient(Config{HedgeDelay: 12 * time.Second, RetryTimeout: time.Nanosecond})
	ledger.endpoints[0].service = denyingService{ledger.endpoints[0].service, errDenied}
	remainingRefusals.Store(2)

	var streamErr error
	for _, err := range ledger.StreamBlocks(t.Context(), BlockRange{From: 1, To: 1}) {
		streamErr = err
	}
	knownissue.ExpectFailure(t, "the stream outlasts RetryTimeout", func(t require.TestingT) {
		require.ErrorIs(t, streamErr, errDenied, "the stream outlasts RetryTimeout")
	})
}
