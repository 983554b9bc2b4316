package memorybudget

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A node refuses payments only near ComputeHeapSize, so the kernel ends it first if that exceeds the limit.
func TestHeapBudgetFitsASmallMemoryLimit(t *testing.T) {
	originalReadLimit := readLimit
	t.Cleanup(func() { readLimit = originalReadLimit })
	for limitMiB, expectedMiB := range map[int64]int64{200: 100, 400: 200, 512: 288, 736: 512, 4096: 3872} {
		readLimit = func() int64 { return limitMiB << 20 }
		require.Equal(t, expectedMiB<<20, ComputeHeapSize(), "limit of %d MiB", limitMiB)
		require.Equal(t, max(expectedMiB-512, 0)<<20, ComputeCacheSize(), "limit of %d MiB", limitMiB)
	}
}
