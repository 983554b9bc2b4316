package state

import (
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/background"
)

func TestLeafCacheDoesNotGrowAheadOfItsPopulation(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux populates memory")
	}
	contents, _ := newBalances(5000, 1)
	store := openTestStore(t, importModel(t, contents), Options{})
	cache := store.pages.leaves
	var populator sync.WaitGroup
	background.RunStep(func() { // The population waits for this step.
		populator.Go(func() { cache.populateFrames(chunkSize/pageSize, 8) })
		for hasStarted := false; !hasStarted; runtime.Gosched() {
			cache.mutex.Lock()
			hasStarted = cache.populatedCount > 0
			cache.mutex.Unlock()
		}
		requireContents(t, contents, store.latest, contents.listEntries())
		require.False(t, cache.hasFilledFrames(9))
	})
	populator.Wait()
	requireContents(t, contents, store.latest, contents.listEntries())
	require.True(t, cache.hasFilledFrames(9))
}
