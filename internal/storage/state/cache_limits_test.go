package state

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCachesFitASmallMemoryLimit(t *testing.T) {
	store := openTestStore(t, importModel(t, model{}), Options{})
	for _, liveSize := range []int64{0, 400 << 30} {
		store.liveSize.Store(liveSize)
		for _, budgetSize := range []int64{0, 288 << 20, 4 << 30} {
			store.setCacheLimitsWithin(budgetSize)
			var totalSize int64
			for _, cache := range []*nodeCache{store.pages.leaves, store.pages.branches} {
				require.Positive(t, cache.getMaxCount())
				totalSize += cache.getMaxCount() * int64(pageSize+cache.maxHashesSize+frameHeaderSize)
			}
			require.LessOrEqual(t, totalSize, max(budgetSize, 80<<20))
		}
	}
}
