package state

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPauseEndsWithBatchOrUrgencyOrTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		measurePause := func(change func(*pacer)) time.Duration {
			p, start := &pacer{}, time.Now()
			p.beginBatch()
			time.AfterFunc(pauseInterval*5/2, func() { change(p) })
			p.waitForBatches()
			return time.Since(start)
		}
		require.Equal(t, 3*pauseInterval, measurePause((*pacer).endBatch))
		require.Equal(t, 3*pauseInterval, measurePause(func(p *pacer) { p.isSavepointUrgent.Store(true) }))
		require.Equal(t, maxPauseDuration, measurePause(func(*pacer) {}))
	})
}

func TestPausedSavepointResumesBeforeCommitsWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		contents, _ := newBalances(1000, 1)
		store := openTestStore(t, importModel(t, model{}), Options{})
		store.pacer.beginBatch()
		for store.savepointResult == nil {
			require.NoError(t, commitWrites(store, contents.listEntries()))
		}
		time.Sleep(maxPauseDuration / 2)
		require.Zero(t, store.GetStatistics().SavepointHeight)

		for range savepointBlockCount / 2 {
			require.NoError(t, commitWrites(store, nil))
		}
		time.Sleep(2 * pauseInterval)
		require.Positive(t, store.GetStatistics().SavepointHeight)
		require.NoError(t, store.Close())
	})
}

func TestStoresSavepointAtDifferentHeights(t *testing.T) {
	heights := map[uint64]bool{}
	for range 30 {
		store := openTestStore(t, importModel(t, model{}), Options{})
		for store.savepointResult == nil {
			require.NoError(t, commitWrites(store, nil))
		}
		heights[store.latest.height] = true
		require.LessOrEqual(t, store.latest.height, uint64(savepointBlockCount))
		require.NoError(t, store.Close())
	}
	require.Greater(t, len(heights), 2)
}
