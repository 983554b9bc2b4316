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

func TestLeafCacheGrowsWithASmallStateOnlyInAmpleMemory(t *testing.T) {
	store := openTestStore(t, importModel(t, model{}), Options{})
	for _, test := range []struct{ liveMiB, budgetMiB, expectedMiB int64 }{
		{700, 7000, 1024}, {1600, 7000, 2000}, {1600, 4500, 1500}, {1600, 2000, 1024}, {3000, 30_000, 512},
	} {
		store.liveSize.Store(test.liveMiB << 20)
		store.setCacheLimitsWithin(test.budgetMiB << 20)
		require.Equal(t, test.expectedMiB<<20/pageSize, store.pages.leaves.getMaxCount(), "%+v", test)
	}
}
