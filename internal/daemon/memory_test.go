package daemon

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHeapGrowthPercentFallsAsLiveHeapGrows(t *testing.T) {
	for liveSize, expected := range map[uint64]int{0: 100, heapGrowthSize: 100, 2 * heapGrowthSize: 50, 8 << 30: 15} {
		require.Equal(t, expected, computeHeapGrowthPercent(liveSize), "liveSize %d", liveSize)
	}
}
