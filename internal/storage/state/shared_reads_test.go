package state

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestConcurrentLoadsShareTheirReads(t *testing.T) {
	contents, keys := newBalances(20_000, 1)
	fs := importModel(t, contents)
	synctest.Test(t, func(t *testing.T) {
		countReads := func(loadCount int) uint64 {
			store := openTestStore(t, &slowVolume{FS: fs.Clone()}, Options{maxBufferedSize: 1})
			defer store.Close()
			var loads errgroup.Group
			for range loadCount {
				batch := store.latest.NewBatch()
				defer batch.Release()
				loads.Go(func() error {
					_, err := batch.GetMany(keys[:200])
					return err
				})
			}
			require.NoError(t, loads.Wait())
			store.latest.Prefetch(keys[:200])
			return store.GetStatistics().ReadPageCount
		}
		require.Less(t, countReads(1), uint64(200), "a batch caches its nodes before it is released")
		require.Equal(t, countReads(1), countReads(4))
	})
}

func TestEveryConcurrentLoadOfACorruptPageFails(t *testing.T) {
	contents, keys := newBalances(200, 1)
	fs := importModel(t, contents)
	require.NoError(t, fs.FlipBit(testPagePath, 800))
	synctest.Test(t, func(t *testing.T) {
		store, errs := openTestStore(t, &slowVolume{FS: fs}, Options{maxBufferedSize: 1}), make(chan error, 3)
		for range cap(errs) {
			go func() {
				_, err := store.latest.GetMany(keys)
				errs <- err
			}()
		}
		for range cap(errs) {
			require.ErrorIs(t, <-errs, ErrCorrupt)
		}
		requireNoPins(t, store)
	})
}
