package daemon

import (
	"runtime"
	"runtime/debug"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/memorybudget"
)

func TestHeapGrowthShareFallsAsLiveHeapGrows(t *testing.T) {
	for liveMiB, expectedMiB := range map[int64]int64{0: 32, 100: 300, 1000: 1512, 8000: 9200} {
		require.Equal(t, expectedMiB<<20, computeHeapGoal(liveMiB<<20), "live heap of %d MiB", liveMiB)
	}
}

func TestHeapStaysSmallUntilItsReservationIsPopulated(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	const reservedSize = 256 << 20
	_, mappedSize, _ := readHeapSizes() // Only the size beyond what earlier tests have mapped is reserved.
	var policy heapPolicy
	computeGrowthSize := func() int64 {
		policy.updateLimit(mappedSize+reservedSize, 1<<40)
		liveSize, _, _ := readHeapSizes()
		return debug.SetMemoryLimit(-1) - liveSize
	}
	require.Less(t, computeGrowthSize(), int64(reservedSize/3))
	<-policy.reservationDone
	require.Greater(t, computeGrowthSize(), int64(reservedSize*3/4))
	require.Zero(t, policy.reservationSize)
}

func TestReservationThatFitsInFreeMemoryIsNotRepeated(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	runtime.KeepAlive(make([]byte, 128<<20))
	runtime.GC()
	_, mappedSize, _ := readHeapSizes()
	var policy heapPolicy
	policy.updateLimit(mappedSize*5/4, 1<<40)
	require.Positive(t, policy.reservationSize)
	<-policy.reservationDone
	policy.updateLimit(mappedSize*5/4, 1<<40)
	require.Zero(t, policy.reservationSize)
}

func TestHeapStaysWithinItsBudgetOrShedsLoad(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	const budgetSize = 512 << 20
	var policy heapPolicy
	for _, step := range []struct {
		liveMiB    int
		isExceeded bool
	}{{300, false}, {440, true}, {100, false}} {
		live := make([]byte, step.liveMiB<<20)
		runtime.GC()
		policy.updateLimit(0, budgetSize)
		require.LessOrEqual(t, debug.SetMemoryLimit(-1), int64(budgetSize))
		require.Equal(t, step.isExceeded, memorybudget.IsExceeded(), "%d MiB", step.liveMiB)
		runtime.KeepAlive(live)
	}
}

func TestHeapPolicyAppliesUnlessTheEnvironmentOverridesIt(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "")
	defer runtime.SetDefaultGOMAXPROCS()
	initialLimit := debug.SetMemoryLimit(-1)
	defer debug.SetMemoryLimit(initialLimit)
	for _, percent := range []string{"100", ""} {
		t.Setenv("GOGC", percent)
		synctest.Test(t, func(t *testing.T) {
			var tuner sync.WaitGroup
			t.Cleanup(tuner.Wait)
			tuner.Go(func() { TuneRuntime(t.Context(), t.TempDir()) })
			synctest.Wait()
			require.Equal(t, percent == "", debug.SetMemoryLimit(-1) < initialLimit)
		})
	}
}

func TestLoadSheddingFollowsTheHeapUnderGOMEMLIMIT(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "1TiB")
	defer runtime.SetDefaultGOMAXPROCS()
	defer memorybudget.SetExceeded(false)
	memorybudget.SetExceeded(true)
	synctest.Test(t, func(t *testing.T) {
		var tuner sync.WaitGroup
		t.Cleanup(tuner.Wait)
		tuner.Go(func() { TuneRuntime(t.Context(), t.TempDir()) })
		synctest.Wait()
		require.False(t, memorybudget.IsExceeded(), "nothing measures the heap")
	})
}
