package daemon

import (
	"runtime"
	"runtime/debug"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestHeapGrowthShareFallsAsLiveHeapGrows(t *testing.T) {
	for liveMiB, expectedMiB := range map[int64]int64{0: 32, 100: 300, 1000: 1512, 8000: 9200} {
		require.Equal(t, expectedMiB<<20, computeHeapGoal(liveMiB<<20), "live heap of %d MiB", liveMiB)
	}
}

func TestHeapPolicyBeginsAfterRecovery(t *testing.T) {
	t.Setenv("GOGC", "")
	t.Setenv("GOMEMLIMIT", "")
	defer runtime.SetDefaultGOMAXPROCS()
	initialLimit := debug.SetMemoryLimit(-1)
	defer debug.SetMemoryLimit(initialLimit)
	synctest.Test(t, func(t *testing.T) {
		opened := make(chan struct{})
		var tuner sync.WaitGroup
		t.Cleanup(tuner.Wait)
		tuner.Go(func() { TuneRuntime(t.Context(), t.TempDir(), opened) })
		synctest.Wait()
		require.Equal(t, initialLimit, debug.SetMemoryLimit(-1))
		close(opened)
		synctest.Wait()
		require.Less(t, debug.SetMemoryLimit(-1), initialLimit)
	})
}
