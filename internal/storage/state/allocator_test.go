package state

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBranchesUseTheirRegionUntilItIsFull(t *testing.T) {
	const livePageCount, targetPageCount, regionSize = 360, 400, 20
	a := allocator{general: sweep{end: targetPageCount, cursor: 7}}
	a.separateBranches(livePageCount, targetPageCount-3)
	var allocated pageSet
	for index := range 2 * targetPageCount {
		r := reference{extent: extent{pageCount: 1}, level: uint16(index % 2)}
		require.NoError(t, a.allocatePages(&r.extent, r.isLeaf()))
		require.False(t, allocated.containsPage(r.page))
		allocated.addPages(r.extent)
		require.Equal(t, !r.isLeaf() && index < 2*regionSize, targetPageCount-regionSize <= r.page && r.page < targetPageCount)
		require.Equal(t, index >= targetPageCount, r.page >= targetPageCount, "the file grows only when it is full")
	}
}
