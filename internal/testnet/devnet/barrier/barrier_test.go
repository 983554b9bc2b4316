package barrier

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func startBarriers(t *testing.T, count int) []*Barrier {
	t.Helper()
	listeners := make([]net.Listener, count)
	addresses := make([]string, count)
	for index := range count {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		listeners[index], addresses[index] = listener, listener.Addr().String()
	}
	barriers := make([]*Barrier, count)
	for index := range count {
		barriers[index] = New(listeners[index], slices.Delete(slices.Clone(addresses), index, index+1))
		t.Cleanup(barriers[index].Close)
	}
	return barriers
}

func TestCompletePhaseWaitsForLiveMachinesOnly(t *testing.T) {
	const liveCount, phaseCount = 3, 2
	barriers := startBarriers(t, liveCount+1)
	barriers[liveCount].Close()
	var arrivalCounts [phaseCount]atomic.Int32
	var earlyCount atomic.Int32
	var group sync.WaitGroup
	for index := range liveCount {
		group.Go(func() {
			for phase := range phaseCount {
				time.Sleep(time.Duration(index) * 30 * time.Millisecond)
				arrivalCounts[phase].Add(1)
				barriers[index].CompletePhase(t.Context())
				if arrivalCounts[phase].Load() != liveCount {
					earlyCount.Add(1)
				}
			}
		})
	}
	group.Wait()
	require.Zero(t, earlyCount.Load())
}

func TestCompletePhaseEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	startBarriers(t, 2)[0].CompletePhase(ctx)
	deadline, _ := ctx.Deadline()
	require.False(t, time.Now().Before(deadline))
}
