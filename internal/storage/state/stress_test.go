package state

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"nerova.example/ledger/protocol/trie"
)

// drawMixedWrites changes the shape of the trie below branches that hold deltas.
func (g generator) drawMixedWrites(contents model) []trie.Entry {
	if len(contents) == 0 || g.IntN(12) == 0 {
		return g.drawWrites(contents, 600)
	}
	writes := model{}
	for _, write := range g.drawBalanceWrites(contents, 1<<g.IntN(10)) {
		if writes[write.Key] = write.Value; g.IntN(40) == 0 {
			writes[write.Key] = [][]byte{nil, g.drawValue()}[g.IntN(2)]
		}
	}
	return writes.listEntries()
}

// checkOldView stages an update that is dropped, then scans and proves the contents.
func checkOldView(view *View, expected model, random generator) error {
	defer view.Release()
	writes, staged := random.drawMixedWrites(expected), maps.Clone(expected)
	staged.applyWrites(writes)
	if update, err := view.Stage(writes); err != nil || update.Root() != staged.computeRoot() {
		return fmt.Errorf("stage on height %d: wrong root or %w", view.Height(), err)
	}
	cached, cachedErr := view.ReadChunk(trie.Prefix{})
	stored, storedErr := view.ReadChunkFromDisk(trie.Prefix{})
	if err := errors.Join(cachedErr, storedErr); err != nil || !bytes.Equal(cached.Entries, stored.Entries) {
		return fmt.Errorf("read a chunk from disk at height %d: wrong entries or %w", view.Height(), err)
	}
	for entry, err := range view.Entries(trie.Prefix{}) {
		if err == nil && random.IntN(20) == 0 {
			var proof *trie.Proof
			if proof, err = view.Prove(entry.Key); err == nil {
				entry.Value, err = proof.Verify(view.Root(), entry.Key)
			}
		}
		if err != nil || !bytes.Equal(expected[entry.Key], entry.Value) {
			return fmt.Errorf("read key %s at height %d: wrong value or %w", entry.Key, view.Height(), err)
		}
		delete(expected, entry.Key)
	}
	if len(expected) > 0 {
		return fmt.Errorf("height %d lacks %d entries", view.Height(), len(expected))
	}
	return nil
}

func TestOldViewsDuringSplitsMergesAndSavepoints(t *testing.T) {
	t.Parallel()
	for seed := range uint64(7) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { checkConcurrentOldViews(t, seed) })
	}
}

func checkConcurrentOldViews(t *testing.T, seed uint64) {
	t.Helper()
	random := newGenerator(seed)
	contents, _ := newBalances(1+random.IntN(2000), 1)
	fs := importModel(t, contents)
	cacheSizes := []int64{1, 6 * pageSize, 300 * pageSize, 0}
	store := openTestStore(t, fs, Options{
		CacheSize: cacheSizes[random.IntN(4)], branchCacheSize: cacheSizes[random.IntN(4)], maxChildCount: []int{2, 7, 0, 0}[random.IntN(4)],
		maxBufferedSize: int64(seed / 5), maxUpdateSize: int64(seed % 2),
	})
	var readers errgroup.Group
	readers.SetLimit(6)
	for height := range 40 {
		if seed >= 4 && height == 5 {
			store.UpgradeFormat()
		}
		view, expected, readerRandom := store.AcquireView(), maps.Clone(contents), newGenerator(random.Uint64())
		readers.Go(func() error { return checkOldView(view, expected, readerRandom) })
		if random.IntN(3) == 0 {
			store.startPercent = 0 // Starts a background savepoint.
		}
		writes := random.drawMixedWrites(contents)
		require.NoError(t, commitWrites(store, writes))
		contents.applyWrites(writes)
	}
	require.NoError(t, readers.Wait())
	require.NoError(t, store.Close())
	requireNoPins(t, store)
	require.Equal(t, contents.computeRoot(), requireIntact(t, fs).Root)
}
