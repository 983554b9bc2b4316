package memorybudget

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/knownissue"
)

// A node refuses payments only near ComputeHeapSize, so the kernel ends it first if that exceeds the limit.
func TestHeapBudgetFitsASmallMemoryLimit(t *testing.T) {
	const limit = 400 << 20
	originalReadLimit := readLimit
	t.Cleanup(func() { readLimit = originalReadLimit })
	readLimit = func() int64 { return limit }

	knownissue.ExpectFailure(t, "the heap budget exceeds the memory limit", func(t require.TestingT) {
		require.Less(t, ComputeHeapSize(), int64(limit), "the heap budget exceeds the memory limit")
	})
}
