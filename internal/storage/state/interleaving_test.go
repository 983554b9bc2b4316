package state

import (
	"flag"
	"fmt"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"nerova.example/ledger/protocol/trie"
)

var interleavingSeedCount = flag.Uint64("interleaving-seeds", 6, "number of seeds of TestStagedPartsInterleaveWithSavepoints")

// drawPartWrites at times restores the values of earlier, so that nodes regain an earlier hash with other deltas.
func (g generator) drawPartWrites(contents, earlier model) (writes []trie.Entry) {
	switch choice := g.IntN(8); {
	case choice == 0 || len(contents) == 0:
		return g.drawMixedWrites(contents)
	case choice > 2:
		return g.drawPayments(contents, 1<<g.IntN(10))
	}
	for _, entry := range earlier.listEntries() {
		if string(entry.Value) != string(contents[entry.Key]) {
			writes = append(writes, entry)
		}
	}
	return writes
}

func (g generator) stagePart(t *testing.T, view *View, contents, earlier model) *Update {
	writes, present := g.drawPartWrites(contents, earlier), contents
	if len(contents) == 0 {
		present = model{g.drawKey(): nil}
	}
	return stageThroughBatch(t, view, contents, g.drawReadKeys(present, writes), writes)
}

// Each block has several parts and discarded alternatives. Meanwhile savepoints run,
// the format changes, the caches warm up, and old views are read.
func TestStagedPartsInterleaveWithSavepoints(t *testing.T) {
	t.Parallel()
	for seed := range countSeeds(*interleavingSeedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			checkInterleavedParts(t, newGenerator(seed), int64(seed%2))
		})
	}
}

func checkInterleavedParts(t *testing.T, random generator, maxUpdateSize int64) {
	contents, _ := newBalances(1+random.IntN(3000), 1)
	fs, cacheSizes := importModel(t, contents), []int64{1, 6 * pageSize, 40 * pageSize, 0}
	options := Options{
		CacheSize: cacheSizes[random.IntN(4)], branchCacheSize: cacheSizes[random.IntN(4)],
		maxChildCount: []int{2, 5, 12, 0}[random.IntN(4)], maxBufferedSize: random.Int64N(2), maxUpdateSize: maxUpdateSize,
	}
	store, upgradeHeight := openTestStore(t, fs, options), random.IntN(12)
	roots, earlier := []string{store.latest.Root().String()}, maps.Clone(contents)
	var readers errgroup.Group
	readers.SetLimit(4)
	readers.Go(func() error {
		store.WarmUpCaches()
		return nil
	})
	for height := range 30 {
		if height == upgradeHeight {
			store.UpgradeFormat()
		}
		if random.IntN(3) == 0 {
			earlier = maps.Clone(contents)
			view, expected, readerRandom := store.AcquireView(), maps.Clone(contents), newGenerator(random.Uint64())
			readers.Go(func() error { return checkOldView(view, expected, readerRandom) })
		}
		view, update := store.latest, new(Update)
		for range 1 + random.IntN(4) {
			update = random.stagePart(t, view, contents, earlier)
			switch view = update.View(); random.IntN(6) {
			case 0:
				require.NoError(t, store.WriteSavepoint())
			case 1:
				random.stagePart(t, view, maps.Clone(contents), earlier)
			}
		}
		if random.IntN(2) == 0 {
			store.startPercent = 0 // Starts a background savepoint.
		}
		require.Equal(t, contents.computeRoot(), update.Root())
		require.NoError(t, store.Commit(update))
		roots = append(roots, update.Root().String())
		crashed := fs.Clone()
		crashed.Crash(random.Uint64())
		summary := requireIntact(t, crashed)
		require.Equal(t, roots[summary.Height], summary.Root.String())
	}
	require.NoError(t, readers.Wait())
	require.NoError(t, store.Close())
	store.latest.cacheUpdate.Wait()
	requireNoPins(t, store)
	require.Equal(t, contents.computeRoot(), requireIntact(t, fs).Root)
}
