package state

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol/trie"
)

// The clock is simulated, so only waits for the volume count.
func TestReadAheadKeepsManyReadsInFlightAndSparesTheBatchItsReads(t *testing.T) {
	contents, keys := newBalances(300_000, 1)
	fs, keys := importModel(t, contents), keys[:6000]
	synctest.Test(t, func(t *testing.T) {
		store := openTestStore(t, &slowVolume{FS: fs}, Options{maxBufferedSize: 1})
		defer store.Close()
		startedAt := time.Now()
		store.ReadAhead(keys)
		readCount := store.GetStatistics().ReadPageCount
		require.Greater(t, float64(readCount)/time.Since(startedAt).Seconds(), 30_000.0, "reads a second, also of the branches")

		batch := store.latest.NewBatch()
		batch.IsCatchingUp = true
		values, err := batch.GetMany(keys)
		require.NoError(t, err)
		for index, key := range keys {
			require.Equal(t, contents[key], values[index])
		}
		batch.Release()
		require.Equal(t, readCount, store.GetStatistics().ReadPageCount)
		requireNoPins(t, store)
	})
}

// Each savepoint writes more than maxUnsyncedSize, so it continues during a sync.
func TestCatchUpCommitsAndCrashesBesideReadAheadAndOverlappedSyncs(t *testing.T) {
	contents, keys := newBalances(200_000, 1)
	fs, random := importModel(t, contents), newGenerator(1)
	store := openTestStore(t, fs, Options{maxBufferedSize: 1, CacheSize: 2000 * pageSize})
	store.UpgradeFormat()
	roots := map[uint64]string{0: store.latest.Root().String()}
	for range 4 {
		isRead := make(chan struct{})
		go func() {
			defer close(isRead)
			store.ReadAhead(keys[:5000])
		}()
		var writes []trie.Entry
		for _, key := range keys[:20_000] {
			writes = append(writes, trie.Entry{Key: key, Value: random.drawBytes(40)})
		}
		contents.applyWrites(writes)
		update, err := store.latest.Stage(writes)
		require.NoError(t, err)
		store.startPercent = 0 // Starts a background savepoint.
		require.NoError(t, store.CommitBlocks(update, 2))
		roots[store.latest.height] = update.Root().String()
		<-isRead
		crashed := fs.Clone()
		crashed.Crash(random.Uint64())
		summary := requireIntact(t, crashed)
		require.Equal(t, roots[summary.Height], summary.Root.String())
	}
	require.NoError(t, store.Close())
	store.latest.cacheUpdate.Wait()
	requireNoPins(t, store)
	require.Greater(t, store.GetStatistics().WrittenPageCount, uint64(2*maxUnsyncedSize/pageSize))
	require.Equal(t, contents.computeRoot(), requireIntact(t, fs).Root)
}
