package api

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/parallel"
)

func TestClientsGetEqualCPUTimeWhateverTheirConcurrencyAndCallSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration = 100 * time.Second
		limiter := &cpuLimiter{getCoreCount: func() float64 { return 0.5 }}
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		var callers sync.WaitGroup
		startClient := func(callerCount int, cost, pause time.Duration) *atomic.Int64 {
			account, used := limiter.newAccount(), new(atomic.Int64)
			for range callerCount {
				callers.Go(func() {
					for ; account.waitAndCharge(ctx, cost) == nil; time.Sleep(pause) {
						used.Add(int64(cost))
					}
				})
			}
			return used
		}
		heavy, sequential, light := startClient(64, 50*time.Millisecond, 0), startClient(1, time.Millisecond, 0), startClient(1, time.Millisecond, 10*time.Millisecond)
		callers.Wait()
		require.InEpsilon(t, int64(duration/10), light.Load(), 0.001, "a client below its share never waits")
		require.InEpsilon(t, int64(duration/5), heavy.Load(), 0.02)
		require.InEpsilon(t, int64(duration/5), sequential.Load(), 0.02)
	})
}

func TestDebtIsBoundedAndThatOfReadsDelaysNoSubmission(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		account := (&cpuLimiter{getCoreCount: func() float64 { return 1.0 / 16 }}).newAccount()
		debt := &cpuDebt{account: account}
		for range 640 {
			account.chargeRead(time.Second)
		}
		require.Equal(t, 16*resubmissionCost, debt.chargeUnproductiveWork(resubmissionCost))
		time.Sleep(maxCPUDelay)
		require.Zero(t, account.chargeRead(0))

		require.Equal(t, maxCPUDelay, debt.chargeUnproductiveWork(time.Hour))
		require.False(t, debt.allowBlockLoad(1))
		time.Sleep(maxCPUDelay)
		require.Zero(t, debt.getDelay())
		require.True(t, debt.allowBlockLoad(1))
	})
}

func TestReservedShareCarriesFourLiveStreamsOfABusyNode(t *testing.T) {
	const streamCount, transfersPerCoreSecond, bytesPerTransfer = 4, 60_000, 235
	cost := estimateReplyCost(streamCount*transfersPerCoreSecond*bytesPerTransfer*parallel.WorkerCount(), liveReads, false)
	require.Less(t, cost.Seconds(), NewDefaultLimits().ReservedCoreCount)
}
