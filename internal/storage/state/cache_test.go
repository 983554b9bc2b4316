package state

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"nerova.example/ledger/protocol"
)

func TestPinnedFramesSurviveEvictionRemovalAndClose(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		cache, maxCount := newNodeCache(topHashesSize), rapid.SampledFrom([]int64{0, 1, 5, 1000}).Draw(t, "maxCount")
		cache.setMaxCount(maxCount)
		random := newGenerator(rapid.Uint64().Draw(t, "seed"))
		var pins []*pinnedNode
		for step := range 200 {
			switch key := (cacheKey{hash: protocol.Hash{byte(random.IntN(12))}}); {
			case step == 180:
				cache.close()
			case random.IntN(8) == 0:
				cache.removeKeys([]cacheKey{key})
			case random.IntN(8) < len(pins):
				index := random.IntN(len(pins))
				cache.unpinNodes(pins[index : index+1])
				pins = slices.Delete(pins, index, index+1)
			default:
				added := []*pinnedNode{{key: key}}
				if cache.pinCached(added); added[0].frame == 0 {
					cache.pinEmpty(added)
					added[0].fillPage(&node{contents: key.hash[:], hashes: key.hash[:1]})
					added[0].shouldInsert = true
				}
				pins = append(pins, added...)
			}
			for _, pinned := range pins {
				require.Equal(t, node{contents: pinned.key.hash[:], hashes: pinned.key.hash[:1]}, pinned.node)
			}
			require.LessOrEqual(t, int64(cache.usedCount), maxCount)
		}
		cache.unpinNodes(pins)
		require.Empty(t, cache.chunks)
	})
}

func TestCachesLeaveOneGibibyteOfTheMemoryTarget(t *testing.T) {
	store := openTestStore(t, importModel(t, model{}), Options{})
	for entrySize, liveSize := range map[int64]int64{3e9: 4.4e9, 40e9: 68e9, 400e9: 580e9} {
		store.liveSize.Store(liveSize)
		store.setCacheLimits()
		cacheSize := store.pages.leaves.maxCount*(pageSize+maxLeafHashesSize) + store.pages.branches.maxCount*(pageSize+topHashesSize+branchLayoutSize)
		require.Less(t, int64(cacheSize), 1<<30+entrySize/40)
	}
}

func TestPopulatingCachesKeepsTheirContents(t *testing.T) {
	contents, _ := newBalances(500, 1)
	store := openTestStore(t, importModel(t, contents), Options{})
	requireContents(t, contents, store.latest, contents.listEntries())
	store.liveSize.Store(2 * chunkSize)
	store.WarmUpCaches()
	require.Len(t, store.pages.leaves.chunks, 2)
	requireContents(t, contents, store.latest, contents.listEntries())
	require.NoError(t, store.Close())
	require.Empty(t, store.pages.leaves.chunks)
}

func TestWarmUpReadsLeavesOnlyIfAllFit(t *testing.T) {
	contents, keys := newBalances(30_000, 1)
	fs := importModel(t, contents)
	for cacheSize, expectedReadCount := range map[int64]uint64{0: 0, 8 * pageSize: 1} {
		store := openTestStore(t, fs, Options{CacheSize: cacheSize})
		store.WarmUpCaches()
		before := store.GetStatistics()
		require.Equal(t, cacheSize == 0, int64(before.ReadPageCount)*pageSize == before.LiveSize)
		_, err := store.latest.Get(keys[0])
		require.NoError(t, err)
		require.Equal(t, expectedReadCount, store.GetStatistics().ReadPageCount-before.ReadPageCount)
		require.NoError(t, store.Close())
	}
}

func TestBranchesWithEqualHashesKeepTheirOwnPages(t *testing.T) {
	original, _ := newBalances(1000, 0)
	changed, _ := newBalances(1000, math.MaxUint64)
	store := openTestStore(t, importModel(t, original), Options{CacheSize: 1})
	oldView, oldSize := store.AcquireView(), store.GetStatistics().LiveSize
	for _, contents := range []model{changed, original} {
		require.NoError(t, commitWrites(store, contents.listEntries()))
		require.NoError(t, store.WriteSavepoint())
	}
	store.pages.branches.removeKeys([]cacheKey{store.durable.Load().root.getCacheKey()})
	requireContents(t, original, oldView, original.listEntries())
	oldView.Release()
	_, err := store.pages.file.WriteAt(make([]byte, oldSize), 0) // As a later savepoint may.
	require.NoError(t, err)
	requireContents(t, original, store.latest, original.listEntries())
}

func TestCommitChangesCachedLeavesButNotPinnedOnes(t *testing.T) {
	contents := newBalancesAtHeight(1000, 0)
	store := openTestStore(t, importModel(t, contents), Options{})
	store.WarmUpCaches()
	reader := nodeReader{pages: &store.pages}
	pinned, err := reader.findLeaf(store.latest.root, protocol.Hash{}, nil)
	require.NoError(t, err)
	expected, before := slices.Clone(pinned), store.GetStatistics()

	contents = newBalancesAtHeight(1000, 1)
	require.NoError(t, commitWrites(store, contents.listEntries()))
	store.latest.cacheUpdate.Wait()
	require.Equal(t, expected, pinned)
	reader.releaseNodes()
	requireContents(t, contents, store.latest, contents.listEntries())
	require.Equal(t, before.ReadPageCount, store.GetStatistics().ReadPageCount)
}
