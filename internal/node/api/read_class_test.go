package api_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/api"
	"nerova.example/ledger/internal/node/api/apitest"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

func TestLiveBlocksAndPaymentReadsKeepAShareAtABusyNode(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network, limits := apitest.NewNetwork(t, 4), api.NewDefaultLimits()
		limits.GetSpareCoreCount, limits.ReservedCoreCount, limits.MaxParallelism = func() float64 { return 1e-8 }, 0.125, 1
		service := startMemoryServer(t, network.AddNode(), limits)(new(atomic.Bool))
		const lastHeight = 100
		for range lastHeight {
			network.CommitBlock(apitest.BlockOptions{})
		}
		measureBlockRead := func(height uint64) time.Duration {
			startedAt := time.Now()
			stream, err := service.StreamBlocks(t.Context(), &nerovav1.StreamBlocksRequest{FromHeight: height, ToHeight: height})
			require.NoError(t, err)
			defer stream.Close()
			require.True(t, stream.Receive(), stream.Err())
			return time.Since(startedAt)
		}
		for startedAt := time.Now(); time.Since(startedAt) == 0; {
			// The first call after the burst waits, and may then be refused.
			if _, err := service.GetStatus(t.Context(), &nerovav1.GetStatusRequest{}); err != nil {
				requireRefusalDetail(t, protocol.RefusalOverloaded, err)
			}
		}
		var oldBlockReader sync.WaitGroup
		oldBlockReader.Go(func() { require.Greater(t, measureBlockRead(1), time.Second) })
		defer oldBlockReader.Wait()
		synctest.Wait()

		// The calls exceed the burst, so they run at the reserved rate, and exhaust only their own class.
		const callCount = 5000
		startedAt := time.Now()
		for range callCount {
			_, err := service.GetTransitions(t.Context(), &nerovav1.GetTransitionsRequest{})
			require.NoError(t, err)
		}
		require.InEpsilon(t, (callCount*api.CallCost-api.CPUBurst).Seconds()/limits.ReservedCoreCount, time.Since(startedAt).Seconds(), 0.01)
		require.Zero(t, measureBlockRead(lastHeight))
	})
}
