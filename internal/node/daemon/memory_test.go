package daemon

import (
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHeapGrowthShareFallsAsLiveHeapGrows(t *testing.T) {
	for liveMiB, expectedMiB := range map[int64]int64{0: 32, 100: 300, 1000: 1512, 8000: 9200} {
		require.Equal(t, expectedMiB<<20, computeHeapGoal(liveMiB<<20), "live heap of %d MiB", liveMiB)
	}
}

func TestHeapStaysSmallUntilItsReservationIsPopulated(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	const reservedSize = 256 << 20
	var policy heapPolicy
	computeGrowthSize := func() int64 {
		policy.updateLimit(reservedSize)
		liveSize, _, _ := readHeapSizes()
		return debug.SetMemoryLimit(-1) - liveSize
	}
	require.Less(t, computeGrowthSize(), int64(reservedSize/3))
	<-policy.reservationDone
	require.Greater(t, computeGrowthSize(), int64(reservedSize*3/4))
	require.Zero(t, policy.reservationSize)
}
