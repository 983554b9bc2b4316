package state

import (
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

// drawReadKeys returns most keys of writes in their order, mixed with present and absent keys that are not written.
func (g generator) drawReadKeys(contents model, writes []trie.Entry) (keys []protocol.Hash) {
	existing, omittedPercent := contents.listEntries(), []int{0, 0, 1, 30}[g.IntN(4)]
	for _, write := range writes {
		if g.IntN(100) >= omittedPercent {
			keys = append(keys, write.Key)
		}
	}
	for range g.IntN(300) {
		if key := []protocol.Hash{g.drawKey(), existing[g.IntN(len(existing))].Key}[g.IntN(2)]; !slices.Contains(keys, key) {
			keys = slices.Insert(keys, g.IntN(len(keys)+1), key)
		}
	}
	return keys
}

func stageThroughBatch(t *testing.T, view *View, contents model, keys []protocol.Hash, writes []trie.Entry) *Update {
	batch := view.NewBatch()
	values, err := batch.GetMany(keys)
	require.NoError(t, err)
	for index, key := range keys {
		require.Equal(t, contents[key], values[index])
	}
	update, err := batch.Stage(writes)
	require.NoError(t, err)
	contents.applyWrites(writes)
	return update
}

func TestBatchesOnCommittedAndStagedViewsMatchModel(t *testing.T) {
	t.Parallel()
	for seed := range countSeeds(12) {
		random := newGenerator(seed)
		contents, _ := newBalances(4000, seed)
		options := Options{HasManualSavepoints: true, maxChildCount: []int{4, maxChildCount}[seed%2], CacheSize: []int64{0, 1, 600 * pageSize}[seed%3]}
		fs := importModel(t, contents)
		store := openTestStore(t, fs, options)
		for range 5 {
			view, update, writes := store.latest, new(Update), []trie.Entry{}
			for range 1 + random.IntN(3) {
				if writes = random.drawBalanceWrites(contents, random.IntN(900)); random.IntN(6) == 0 {
					writes = random.drawWrites(contents, 30)
				}
				update = stageThroughBatch(t, view, contents, random.drawReadKeys(contents, writes), writes)
				view = update.View()
			}
			require.NoError(t, store.Commit(update))
			store.latest.cacheUpdate.Wait()
			requireContents(t, contents, store.latest, writes)
			if random.IntN(2) == 0 {
				require.NoError(t, store.WriteSavepoint())
			}
		}
		require.NoError(t, store.Close())
		requireIntact(t, fs)
	}
}

func TestBatchReadsButDoesNotWriteARepeatedKey(t *testing.T) {
	contents, keys := newBalances(10, 1)
	store := openTestStore(t, importModel(t, contents), Options{})
	write := trie.Entry{Key: keys[0], Value: []byte{1}}
	for _, readKeys := range [][]protocol.Hash{keys, slices.Repeat(keys[:1], 2*maxWalkKeyCount)} {
		batch := store.latest.NewBatch()
		values, err := batch.GetMany(readKeys)
		require.NoError(t, err)
		require.Equal(t, contents[readKeys[9]], values[9])
		_, err = batch.Stage([]trie.Entry{write, write})
		require.ErrorContains(t, err, "written twice")
		requireNoPins(t, store)
	}
}

func TestStagedViewsReadNoLeafTwice(t *testing.T) {
	contents, keys := newBalances(20_000, 1)
	store, random := openTestStore(t, importModel(t, contents), Options{HasManualSavepoints: true}), newGenerator(1)
	view, update := store.latest, stageThroughBatch(t, store.latest, contents, keys, nil)
	expectedCount := store.GetStatistics().ReadPageCount
	for range 4 {
		update = stageThroughBatch(t, view, contents, keys, random.drawBalanceWrites(contents, 100))
		view = update.View()
	}
	require.NoError(t, store.Commit(update))
	stageThroughBatch(t, store.latest, contents, keys, nil)
	require.Equal(t, expectedCount, store.GetStatistics().ReadPageCount)
}

func TestNextHeightIsStagedWhileItsParentCommits(t *testing.T) {
	t.Parallel()
	for seed := range countSeeds(6) {
		contents, _ := newBalances(4000, seed)
		fs, random := importModel(t, contents), newGenerator(seed)
		store := openTestStore(t, fs, Options{HasManualSavepoints: true, maxChildCount: []int{4, 0}[seed%2], CacheSize: []int64{0, 1, 40 * pageSize}[seed%3]})
		stagePart := func(view *View) *Update {
			writes := random.drawBalanceWrites(contents, 1+random.IntN(400))
			return stageThroughBatch(t, view, contents, random.drawReadKeys(contents, writes), writes)
		}
		parent := stagePart(store.latest)
		for height := range 8 {
			held := store.AcquireView()
			child := stagePart(parent.NextView())
			require.ErrorContains(t, store.Commit(child), "not on the latest view")
			var committer sync.WaitGroup
			committer.Go(func() {
				if assert.NoError(t, store.Commit(parent)); height%3 != 0 {
					assert.NoError(t, store.WriteSavepoint())
				}
			})
			child = stagePart(child.View())
			committer.Wait()
			parent = stagePart(child.View())
			held.Release()
		}
		require.NoError(t, store.Commit(parent))
		require.NoError(t, store.Close())
		require.Equal(t, contents.computeRoot(), requireIntact(t, fs).Root)
	}
}
