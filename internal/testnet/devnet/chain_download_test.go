package devnet

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// growingChain has 100 blocks at startTime and one more each second. Those up to backlogHeight have client transactions.
type growingChain struct {
	startTime             time.Time
	height, backlogHeight uint64
}

func (c *growingChain) Height() uint64           { return c.height }
func (c *growingChain) LastClientHeight() uint64 { return min(c.height, c.backlogHeight) }

func (c *growingChain) readToEnd(ctx context.Context, addBlocks func(lastHeight uint64) error) error {
	c.startTime = time.Now()
	return chainDownload{
		chain:             c,
		findHighestHeight: func(context.Context) uint64 { return 100 + uint64(time.Since(c.startTime)/time.Second) },
		addBlocks:         func(_ context.Context, lastHeight uint64, _ int) error { return addBlocks(lastHeight) },
	}.readToEnd(ctx)
}

func TestChainDownloadRetriesWhileBlocksArriveAndFollowsTheBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chain := &growingChain{backlogHeight: 400}
		require.NoError(t, chain.readToEnd(t.Context(), func(lastHeight uint64) error {
			if chain.height = min(chain.height+1, lastHeight); chain.height < lastHeight {
				return errors.ErrUnsupported
			}
			return nil
		}))
		require.InDelta(t, 403, chain.height, 1)
	})
}

func TestChainDownloadFailsWithoutProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chain := &growingChain{height: 12, backlogHeight: 50}
		err := chain.readToEnd(t.Context(), func(uint64) error { return errors.ErrUnsupported })
		require.ErrorIs(t, err, errors.ErrUnsupported)
		require.ErrorContains(t, err, "read blocks 13 to 190")
	})
}
