package state

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

// writeScatteredPages writes like a savepoint, one request for each page.
func writeScatteredPages(store *Store, pageCount uint32) (err error) {
	writer := pageWriter{pages: &store.pages, pacer: &store.pacer, isAsynchronous: true}
	defer func() { _ = writer.waitForWrites(0) }()
	for index := uint32(0); index < pageCount && err == nil; index++ {
		if err = writer.writePages(extent{2 * index, 1}, nil, true); err == nil && (writer.isSyncDue() || index == pageCount-1) {
			err = writer.startSync()()
		}
	}
	return err
}

// The clock is simulated, so only waits for the volume count.
func TestOnlyAnUrgentSavepointHasSeveralBatchesInFlight(t *testing.T) {
	const batchCount = 4 * urgentBatchCount
	contents, _ := newBalances(1, 1)
	synctest.Test(t, func(t *testing.T) {
		store := openTestStore(t, &slowVolume{FS: importModel(t, contents)}, Options{maxBufferedSize: 1})
		countRoundTrips := func() int {
			startedAt := time.Now()
			require.NoError(t, writeScatteredPages(store, batchCount*maxBatchWriteCount))
			return int(time.Since(startedAt) / slowReadLatency)
		}
		require.GreaterOrEqual(t, countRoundTrips(), batchCount)
		store.pacer.isSavepointUrgent.Store(true)
		require.LessOrEqual(t, countRoundTrips(), batchCount/4)
	})
}

func TestFailedAsynchronousWriteIsReportedBeforeTheSync(t *testing.T) {
	const pageCount = 3 * maxBatchWriteCount
	contents, _ := newBalances(1, 1)
	for freePageCount := int64(0); freePageCount < 2*pageCount-2; freePageCount += maxBatchWriteCount - 1 {
		fs := importModel(t, contents)
		store := openTestStore(t, fs, Options{maxBufferedSize: 1})
		store.pacer.isSavepointUrgent.Store(freePageCount%2 == 0)
		fs.SetCapacity(fs.UsedSize() + freePageCount*pageSize)
		require.Error(t, writeScatteredPages(store, pageCount))
		fs.SetCapacity(memfs.Unlimited)
		require.NoError(t, writeScatteredPages(store, pageCount))
	}
}

// The power is lost at arbitrary points of the savepoint, which syncs while it writes the next pages.
func TestUrgentBufferedSavepointSurvivesACrash(t *testing.T) {
	t.Parallel()
	contents, keys := newBalances(200_000, 1)
	fs, random := importModel(t, contents), newGenerator(1)
	store := openTestStore(t, fs, Options{})
	var writes []trie.Entry
	for _, key := range keys[:40_000] {
		writes = append(writes, trie.Entry{Key: key, Value: random.drawBytes(40)})
	}
	roots := []protocol.Hash{store.latest.Root()}
	require.NoError(t, commitWrites(store, writes))
	roots = append(roots, store.latest.Root())

	result := make(chan error, 1)
	go func() { result <- store.WriteSavepoint() }()
	for isDone := false; !isDone; {
		isDone = len(result) > 0
		crashed := fs.Clone()
		crashed.Crash(random.Uint64())
		summary := requireIntact(t, crashed)
		require.Equal(t, roots[summary.Height], summary.Root)
		require.True(t, !isDone || summary.Height == 1)
	}
	require.NoError(t, <-result)
	require.Greater(t, store.GetStatistics().WrittenPageCount, uint64(maxUnsyncedSize/pageSize))
	require.NoError(t, store.Close())
	store.latest.cacheUpdate.Wait()
	requireNoPins(t, store)
}
