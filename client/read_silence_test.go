package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
)

func TestReadLeavesAPausedNodeBeforeTheCallTimeout(t *testing.T) {
	t.Parallel()
	for name, newClient := range map[string]func(*cluster, Config) *Client{"new": (*cluster).newClient, "connected": (*cluster).connectClient} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 2)
			c.commitBalance(5)
			ledger := newClient(c, Config{})
			c.servers[0].IsPaused.Store(true)
			requireBalance(t, ledger, 5)
			ledger.dispatcher.mutex.Lock()
			defer ledger.dispatcher.unlock()
			require.ErrorIs(t, ledger.endpoints[0].failure, errSilent)
		})
	}
}

func answerAfter(ctx context.Context, delay time.Duration) error {
	select {
	case <-time.After(delay):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func TestSlowReadStaysAtANodeThatSendsHeartbeats(t *testing.T) {
	t.Parallel()
	ledger := newCluster(t, 2).connectClient(Config{HedgeDelay: 8 * time.Second})
	require.NoError(t, ledger.callWithFailover(t.Context(), nil, func(ctx context.Context, e *endpoint) error {
		require.Same(t, ledger.endpoints[0], e)
		return answerAfter(ctx, 2*ledger.config.computeSilenceTimeout())
	}))
}

func TestReadReturnsToASilentNodeIfNoOtherHasTheData(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	ledger := c.connectClient(Config{})
	c.servers[0].IsPaused.Store(true)
	require.NoError(t, ledger.callWithFailover(t.Context(), nil, func(ctx context.Context, e *endpoint) error {
		if e != ledger.endpoints[0] {
			return protocol.NewRefusal(protocol.RefusalPruned, "test")
		}
		return answerAfter(ctx, 3*ledger.config.computeSilenceTimeout())
	}))
}
