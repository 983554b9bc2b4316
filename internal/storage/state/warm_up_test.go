package state

import (
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/background"
)

func TestLeafCacheGrowsAheadOfItsPopulationOnlyIfThatPays(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux populates memory")
	}
	contents, keys := newBalances(5000, 1)
	store := openTestStore(t, importModel(t, contents), Options{CacheSize: 200 * pageSize})
	cache := store.pages.leaves
	var populator sync.WaitGroup
	background.RunStep(func() { // The population waits for this step.
		populator.Go(func() { cache.populateFrames(chunkSize/pageSize, 8) })
		for hasStarted := false; !hasStarted; runtime.Gosched() {
			cache.mutex.Lock()
			hasStarted = cache.populatedCount > 0
			cache.mutex.Unlock()
		}
		readKeys := func(count int) {
			for _, key := range keys[:count] {
				_, err := store.latest.Get(key)
				require.NoError(t, err)
			}
		}
		readKeys(100)
		require.False(t, cache.hasFilledFrames(9))
		_, err := store.latest.GetMany(keys[:16])
		require.NoError(t, err)
		require.True(t, cache.hasFilledFrames(9), "one batch pins more frames")
		require.False(t, cache.hasFilledFrames(40))
		readKeys(len(keys))
		require.True(t, cache.hasFilledFrames(40), "the misses cost more than the frames")
	})
	populator.Wait()
}
