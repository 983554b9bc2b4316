package state

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs/memfs"
)

func TestAgingKeepsContentsAndFormat(t *testing.T) {
	t.Parallel()
	for _, shouldUpgradeFormat := range []bool{false, true} {
		random, fs := newGenerator(1), importModel(t, model{})
		contents, keys := newBalances(5000, 1)
		store := openTestStore(t, fs, Options{maxChildCount: 4})
		require.NoError(t, commitWrites(store, contents.listEntries()))
		for range 3 {
			require.NoError(t, store.Close())
			require.NoError(t, Age(fs, testDirectory, shouldUpgradeFormat))
			require.Equal(t, contents.computeRoot(), requireIntact(t, fs).Root)
			store = openTestStore(t, fs, Options{maxChildCount: 4})
			require.Equal(t, shouldUpgradeFormat, store.hasOverlayFormat.Load())
			writes := random.drawTransfers(contents, keys, 100)
			require.NoError(t, commitWrites(store, writes))
			contents.applyWrites(writes)
			require.Equal(t, contents.computeRoot(), store.latest.Root())
		}
	}
}

func TestAgedStoreWritesAsMuchAsOneAfterLongTraffic(t *testing.T) {
	t.Parallel()
	countWrittenPages := func(fs *memfs.FS, contents model, blockCount, writeCount int) uint64 {
		random, store := newGenerator(uint64(blockCount)), openTestStore(t, fs, Options{HasManualSavepoints: true})
		store.UpgradeFormat()
		_, keys := newBalances(len(contents), 1)
		for range blockCount {
			writes := random.drawTransfers(contents, keys, writeCount)
			contents.applyWrites(writes)
			require.NoError(t, commitWrites(store, writes))
			require.NoError(t, store.WriteSavepoint())
		}
		require.NoError(t, store.Close())
		return store.GetStatistics().WrittenPageCount
	}
	contents, _ := newBalances(60_000, 1)
	used := importModel(t, contents)
	fresh, aged := used.Clone(), used.Clone()
	require.NoError(t, Age(aged, testDirectory, true))
	freshCount, agedCount := countWrittenPages(fresh, maps.Clone(contents), 40, 50), countWrittenPages(aged, maps.Clone(contents), 40, 50)
	countWrittenPages(used, contents, 300, 50)
	expectedCount := countWrittenPages(used, contents, 40, 50)
	require.InEpsilon(t, expectedCount, agedCount, 0.15)
	require.Less(t, freshCount, agedCount*2/3)
}
