package state

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"pgregory.net/rapid"

	"nerova.example/ledger/internal/platform/memorybudget"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/internal/storage/state/entryfile"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

const (
	testDirectory    = "/state"
	testPagePath     = testDirectory + "/" + pageFileName
	testManifestPath = testDirectory + "/" + manifestFileName
)

func importModel(t require.TestingT, contents model) *memfs.FS {
	fs := memfs.New()
	root, err := Import(fs, testDirectory, 0, contents.streamEntries())
	require.NoError(t, err)
	require.Equal(t, contents.computeRoot(), root)
	return fs
}

func openTestStore(t require.TestingT, fs vfs.FS, options Options) *Store {
	store, err := Open(fs, testDirectory, options)
	require.NoError(t, err)
	return store
}

func requireIntact(t require.TestingT, fs vfs.FS) Summary {
	summary, err := Verify(fs, testDirectory)
	require.NoError(t, err)
	require.Zero(t, summary.LeakedSize)
	return summary
}

func drawOptions(t *rapid.T) Options {
	return Options{
		CacheSize:         rapid.SampledFrom([]int64{1, 8 << 20, 0}).Draw(t, "CacheSize"),
		maxChildCount:     rapid.SampledFrom([]int{2, 5, 20, 0}).Draw(t, "maxChildCount"),
		maxChunkPageCount: rapid.SampledFrom([]int{1, 8, 0}).Draw(t, "maxChunkPageCount"),
		maxUpdateSize:     rapid.SampledFrom([]int64{0, 1, 3 * pageSize}).Draw(t, "maxUpdateSize"),
	}
}

// newBalances returns count entries whose 16-byte values start with amount.
func newBalances(count int, amount uint64) (contents model, keys []protocol.Hash) {
	random := newGenerator(0)
	contents = model{}
	for range count {
		key := random.drawKey()
		contents[key], keys = append(binary.BigEndian.AppendUint64(nil, amount), key[:8]...), append(keys, key)
	}
	return contents, keys
}

func TestStoreAndOldViewsMatchModel(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		random, contents, options := newGenerator(rapid.Uint64().Draw(t, "seed")), model{}, drawOptions(t)
		contents.applyWrites(random.drawWrites(contents, 50))
		fs := importModel(t, contents)
		store := openTestStore(t, fs, options)
		oldViews := map[*View]model{}
		for height := range uint64(8) {
			view := store.AcquireView()
			require.Equal(t, height, view.Height())
			_, err := view.Stage(random.drawWrites(contents, 5)) // A dropped update has no effect.
			require.NoError(t, err)
			if oldViews[view] = maps.Clone(contents); random.IntN(3) > 0 {
				delete(oldViews, view)
				view.Release()
			}
			writes := random.drawWrites(contents, []int{3, 30, 30, 250}[random.IntN(4)])
			require.NoError(t, commitWrites(store, writes))
			contents.applyWrites(writes)
			if random.IntN(3) > 0 {
				require.NoError(t, store.WriteSavepoint())
			}
			requireContents(t, contents, store.latest, writes)
		}
		for view, expected := range oldViews {
			requireContents(t, expected, view, nil)
		}
		require.NoError(t, store.Close())
		summary := requireIntact(t, fs)
		require.Equal(t, contents.computeRoot(), summary.Root)
		require.Len(t, contents, int(summary.EntryCount))
	})
}

func TestLargestValuesAtMaximumDepth(t *testing.T) {
	random := newGenerator(1)
	contents := model{{}: random.drawBytes(trie.MaxValueSize), {31: 1}: random.drawBytes(trie.MaxValueSize)}
	fs := importModel(t, contents)
	store := openTestStore(t, fs, Options{})
	for _, entry := range contents.listEntries() {
		requireContents(t, contents, store.latest, contents.listEntries())
		require.NoError(t, commitWrites(store, []trie.Entry{{Key: entry.Key}}))
		delete(contents, entry.Key)
	}
	require.NoError(t, store.Close())
	require.Equal(t, Summary{Height: 2, Root: contents.computeRoot()}, requireIntact(t, fs))
}

func TestColdBalanceCostsOneReadAndNoneAfterPrefetch(t *testing.T) {
	t.Parallel()
	contents, keys := newBalances(150_000, 1) // Several import batches.
	fs := importModel(t, contents)
	summary := requireIntact(t, fs)
	require.Less(t, summary.LiveSize, summary.EntrySize*7/4)

	store := openTestStore(t, fs, Options{CacheSize: 1})
	require.Zero(t, store.GetStatistics().ReadPageCount)
	store.latest.Prefetch(keys[:5000])
	before := store.GetStatistics()
	require.Less(t, before.BranchCacheSize/(pageSize+topHashesSize), summary.LiveSize/pageSize/(maxChildCount/2), "branches are over half full")
	require.Less(t, before.BranchCacheSize, summary.EntrySize/25)
	for _, key := range keys[:100] {
		_, err := store.latest.Get(key)
		require.NoError(t, err)
	}
	require.Equal(t, before.ReadPageCount+100, store.GetStatistics().ReadPageCount)
	require.NoError(t, store.Close())

	store = openTestStore(t, fs, Options{})
	changed, changedKeys := newBalances(500, 2)
	store.latest.Prefetch(changedKeys)
	before = store.GetStatistics()
	_, err := store.latest.GetMany(changedKeys)
	require.NoError(t, err)
	require.NoError(t, commitWrites(store, changed.listEntries()))
	require.Equal(t, before, store.GetStatistics())
}

func TestPrefetchWalksOnlyASampleOfCachedKeys(t *testing.T) {
	t.Parallel()
	contents, keys := newBalances(150_000, 1)
	store := openTestStore(t, importModel(t, contents), Options{})
	require.False(t, store.latest.isSampleCached(keys[:1024]))
	store.latest.Prefetch(keys[:1024])
	require.True(t, store.latest.isSampleCached(keys[:1024]))

	// Every fourth key is new, as the record of each payment is.
	mixed := slices.Clone(keys[:1024])
	for index := 3; index < len(mixed); index += 4 {
		mixed[index] = keys[2000+index]
	}
	store.latest.Prefetch(mixed)
	readPageCount := store.GetStatistics().ReadPageCount
	_, err := store.latest.GetMany(mixed)
	require.NoError(t, err)
	require.Equal(t, readPageCount, store.GetStatistics().ReadPageCount)
}

func TestLongLivedViewBoundsFileGrowth(t *testing.T) {
	const entryCount = 2000
	original, _ := newBalances(entryCount, 0)
	fs := importModel(t, original)
	store := openTestStore(t, fs, Options{CacheSize: 1})
	view := store.AcquireView()
	for amount := range uint64(30) {
		changed, _ := newBalances(entryCount, amount+1)
		require.NoError(t, commitWrites(store, changed.listEntries()))
		require.NoError(t, store.WriteSavepoint())
	}
	require.Less(t, fs.UsedSize(), 4*store.GetStatistics().LiveSize)
	requireContents(t, original, view, nil)
}

func TestReadersSeeOneHeightDuringBackgroundSavepoints(t *testing.T) {
	t.Parallel()
	const entryCount = 600
	changeAll := func(height uint64) model {
		contents, _ := newBalances(entryCount, height)
		return contents
	}
	t.Run("buffered", func(t *testing.T) { checkConcurrentReaders(t, Options{CacheSize: 1, maxChildCount: 3}, changeAll) })
	t.Run("direct", func(t *testing.T) {
		checkConcurrentReaders(t, Options{CacheSize: 1, maxChildCount: 3, maxBufferedSize: 1}, changeAll)
	})
	t.Run("deltas and evictions", func(t *testing.T) {
		options := Options{CacheSize: 12 * pageSize, branchCacheSize: 3 * pageSize, maxChildCount: 3, maxBufferedSize: 1}
		checkConcurrentReaders(t, options, func(height uint64) model { return newBalancesAtHeight(entryCount, height) })
	})
}

func checkConcurrentReaders(t *testing.T, options Options, buildContents func(height uint64) model) {
	t.Helper()
	const finalHeight = 12 * savepointBlockCount
	contents := buildContents(0)
	keys := slices.Collect(maps.Keys(contents))
	directory := t.TempDir()
	_, err := Import(vfs.OS, directory, 0, contents.streamEntries())
	require.NoError(t, err)
	store, err := Open(vfs.OS, directory, options)
	require.NoError(t, err)
	if options.branchCacheSize > 0 {
		store.UpgradeFormat() // Evicted branches are then assembled from overlays.
	}
	var readers errgroup.Group
	for range 2 {
		readers.Go(func() error {
			for height := uint64(0); height < finalHeight; {
				view := store.AcquireView()
				values, err := view.GetMany(keys)
				height = view.Height()
				view.Release()
				if err != nil {
					return err
				}
				expected := buildContents(height)
				for index, value := range values {
					if !slices.Equal(expected[keys[index]], value) {
						return errors.New("value belongs to another height")
					}
				}
			}
			return nil
		})
	}
	for height := range uint64(finalHeight) {
		contents = buildContents(height + 1)
		require.NoError(t, commitWrites(store, contents.listEntries()))
	}
	require.NoError(t, readers.Wait())
	require.Positive(t, store.backlogBaseHeight.Load())
	require.NoError(t, store.Close())
	summary, err := Verify(vfs.OS, directory)
	require.NoError(t, err)
	require.Equal(t, contents.computeRoot(), summary.Root)
}

func TestCommitWaitsForSavepointOnlyWithFullBacklog(t *testing.T) {
	checkCommitStallsAt(t, savepointPageCount*3/2)
}

func TestCommitWaitsAtHalfTheBacklogWhileTheMemoryBudgetIsExceeded(t *testing.T) {
	memorybudget.SetExceeded(true)
	defer memorybudget.SetExceeded(false)
	checkCommitStallsAt(t, savepointPageCount/2)
}

func checkCommitStallsAt(t *testing.T, stallPageCount int) {
	synctest.Test(t, func(t *testing.T) {
		store := openTestStore(t, importModel(t, model{}), Options{})
		runningSavepoint := make(chan error, 1)
		store.savepointResult = runningSavepoint
		store.backlog.pageCount = stallPageCount - 1
		require.NoError(t, commitWrites(store, nil))

		store.backlog.pageCount = stallPageCount
		commitResult := make(chan error, 1)
		go func() { commitResult <- commitWrites(store, nil) }()
		synctest.Wait()
		require.Empty(t, commitResult)
		require.Equal(t, uint64(1), store.GetStatistics().StallCount)
		require.Equal(t, uint64(1), store.AcquireView().Height())

		runningSavepoint <- nil
		require.NoError(t, <-commitResult)
		require.NoError(t, store.Close())
	})
}

func TestInvalidUseIsRefused(t *testing.T) {
	contents, keys := newBalances(10, 1)
	fs := importModel(t, contents)
	_, err := Import(fs, testDirectory, 0, contents.streamEntries())
	require.ErrorContains(t, err, "already holds a state")

	store := openTestStore(t, fs, Options{})
	_, err = Open(fs, testDirectory, Options{ReadOnly: true})
	require.ErrorIs(t, err, vfs.ErrLocked)
	require.ErrorContains(t, commitWrites(store, []trie.Entry{{Key: keys[0]}, {Key: keys[1]}, {Key: keys[0]}}), "written twice")
	require.ErrorContains(t, commitWrites(store, []trie.Entry{{Value: make([]byte, trie.MaxValueSize+1)}}), "524289 bytes")
	update, err := store.latest.Stage(nil)
	require.NoError(t, err)
	require.NoError(t, store.Commit(update))
	require.ErrorContains(t, store.Commit(update), "not on the latest view")
	require.NoError(t, store.Close())
	require.NoError(t, store.Close())
	require.ErrorIs(t, commitWrites(store, nil), errClosed)

	operationCount := fs.OperationCount()
	store = openTestStore(t, fs, Options{ReadOnly: true})
	require.ErrorIs(t, commitWrites(store, nil), errReadOnly)
	require.NoError(t, store.Close())
	require.Equal(t, operationCount, fs.OperationCount())
}

func TestImportOfUnsortedEntriesLeavesNoState(t *testing.T) {
	fs := memfs.New()
	unsorted := []trie.Entry{{Key: protocol.Hash{2}, Value: []byte{1}}, {Key: protocol.Hash{1}, Value: []byte{1}}}
	_, err := Import(fs, testDirectory, 0, entryfile.IterateSlice(unsorted))
	require.ErrorContains(t, err, "increasing order")
	_, err = Open(fs, testDirectory, Options{})
	require.ErrorIs(t, err, ErrNotInitialized)
}

func BenchmarkOpen(b *testing.B) {
	contents, _ := newBalances(20, 1)
	fs := importModel(b, contents)
	for b.Loop() {
		require.NoError(b, openTestStore(b, fs, Options{}).Close())
	}
}

func BenchmarkCommitEmptyBlock(b *testing.B) {
	store := openTestStore(b, importModel(b, model{}), Options{HasManualSavepoints: true})
	for b.Loop() {
		require.NoError(b, commitWrites(store, nil))
	}
}
