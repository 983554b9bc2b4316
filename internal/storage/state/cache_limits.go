package state

import (
	"cmp"
	"math"

	"nerova.example/ledger/internal/platform/memorybudget"
)

const (
	// maxLeafHashesSize holds the stripe hashes of one page, in whole CPU cache lines.
	maxLeafHashesSize = 5 * cacheLineSize

	// smallStateCacheSize holds the leaves of about 10 million balances.
	smallStateCacheSize = 1 << 30
	// Up to largeStateSize the leaf cache grows with the state, within the inverse of maxGrownCacheShare of the
	// budget. Each payment record goes to a random leaf, and a miss hashes that whole leaf again.
	maxGrownCacheShare = 3
	// largeStateCacheSize holds the leaves of a few blocks, from their prefetch to
	// their commit, and the popular ones. More would add few hits.
	largeStateCacheSize = 512 << 20
	// importCacheSize bounds each cache during an import, which revisits few nodes.
	importCacheSize = 32 << 20
	// minCacheSize applies to each cache under any memory limit. A cache of less than one chunk could not grow later.
	minCacheSize = chunkSize

	// The branch cache holds half of the pages of a savepoint, and one more for every
	// livePagesPerBranch pages. That keeps it near 2.5% of the size of the entries.
	livePagesPerBranch = 66

	// updateHeapPercent is the share of the heap's budget above which an update spills its nodes.
	updateHeapPercent = 20
)

// EstimateUpdateSize returns the heap bytes of the branches that an Update changes for keyCount random keys.
func (s *Store) EstimateUpdateSize(keyCount int) int64 {
	const meanChildCount, patchSize = 48, topHashesSize + 512
	size := 0.0
	for count := float64(s.liveSize.Load()/pageSize) / meanChildCount; count >= 1; count /= meanChildCount {
		keysPerBranch := float64(keyCount) / count
		size -= count * math.Expm1(-keysPerBranch) * (patchSize + pageSize*min(1, keysPerBranch/maxPatchChildCount))
	}
	return min(int64(size), s.computeMaxUpdateSize())
}

func (s *Store) computeMaxUpdateSize() int64 {
	return cmp.Or(s.options.maxUpdateSize, memorybudget.ComputeHeapSize()/100*updateHeapPercent)
}

func (s *Store) setCacheLimits() { s.setCacheLimitsWithin(memorybudget.ComputeCacheSize()) }

// setCacheLimitsWithin shrinks both caches in proportion until their frames fit budgetSize.
func (s *Store) setCacheLimitsWithin(budgetSize int64) {
	liveSize := s.liveSize.Load()
	leafSize, branchSize := int64(smallStateCacheSize), savepointPageCount/2*pageSize+liveSize/livePagesPerBranch
	switch {
	case s.options.isImporting:
		leafSize, branchSize = importCacheSize, importCacheSize
	case liveSize > largeStateSize:
		leafSize = largeStateCacheSize
	default:
		leafSize = max(leafSize, min(liveSize*5/4, budgetSize/maxGrownCacheShare))
	}
	availableSize := budgetSize / int64(pageSize+s.pages.branches.maxHashesSize+frameHeaderSize) * pageSize
	if fraction := float64(availableSize) / float64(leafSize+branchSize); fraction < 1 {
		leafSize = max(min(int64(fraction*float64(leafSize)), availableSize-minCacheSize), minCacheSize)
		branchSize = max(availableSize-leafSize, minCacheSize)
	}
	s.pages.leaves.setMaxCount(cmp.Or(s.options.CacheSize, leafSize) / pageSize)
	s.pages.branches.setMaxCount(cmp.Or(s.options.branchCacheSize, branchSize) / pageSize)
}
