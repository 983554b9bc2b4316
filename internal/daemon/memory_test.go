package daemon

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHeapGrowthShareFallsAsLiveHeapGrows(t *testing.T) {
	for liveMiB, expectedMiB := range map[int64]int64{0: 32, 100: 300, 1000: 1512, 8000: 9200} {
		require.Equal(t, expectedMiB<<20, computeHeapGoal(liveMiB<<20), "live heap of %d MiB", liveMiB)
	}
}
