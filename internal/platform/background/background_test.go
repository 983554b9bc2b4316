package background

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/parallel"
)

func TestPauseLastsUntilTheProcessIsIdle(t *testing.T) {
	for name, test := range map[string]struct {
		isBusy     func(elapsedMs int64) bool
		expectedMs int64
	}{
		"idle":             {func(int64) bool { return false }, 0},
		"one burst":        {func(elapsedMs int64) bool { return elapsedMs <= 50 }, 60},
		"short gaps":       {func(elapsedMs int64) bool { return elapsedMs%8 == 0 }, 320},
		"permanently busy": {func(int64) bool { return true }, 320},
	} {
		synctest.Test(t, func(t *testing.T) {
			startedAt := time.Now()
			waitUntilIdle(10*time.Millisecond, func() bool { return test.isBusy(time.Since(startedAt).Milliseconds()) })
			require.Equal(t, test.expectedMs, time.Since(startedAt).Milliseconds(), name)
		})
	}
}

func TestProcessIsBusyOnlyWhileOtherGoroutinesDemandCores(t *testing.T) {
	var isStopped atomic.Bool
	var workers sync.WaitGroup
	for range 8 * parallel.WorkerCount() {
		workers.Go(func() {
			for !isStopped.Load() {
				continue
			}
		})
	}
	wasBusy := IsProcessBusy()
	isStopped.Store(true)
	workers.Wait()
	require.True(t, wasBusy)
	require.Eventually(t, func() bool { return !IsProcessBusy() }, time.Minute, time.Millisecond)
}

func TestOnlySlowStepsArePostponed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		PostponeSlowSteps(time.Minute)
		for range 100 {
			RunStep(func() { time.Sleep(sampleInterval / 2) })
		}
		require.Equal(t, 50*sampleInterval, time.Since(startedAt))
		for range maxSlowStepCount {
			RunStep(func() { time.Sleep(sampleInterval) })
		}
		require.Equal(t, time.Minute, time.Since(startedAt))
	})
}
