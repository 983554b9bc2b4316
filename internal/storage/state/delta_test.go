package state

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"nerova.example/ledger/protocol/trie"
)

func TestDeltasReproduceMergedLeaf(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := newGenerator(rapid.Uint64().Draw(t, "seed"))
		contents, _ := newBalances(1+random.IntN(80), 1)
		original := trie.List(nil).AppendMerged(nil, contents.listEntries())
		leaf, delta := original, leafDelta(nil)
		for range 10 {
			writes := random.drawBalanceWrites(contents, 3)
			if random.IntN(3) == 0 {
				writes = random.drawWrites(contents, 2)
			} else if random.IntN(2) == 0 {
				writes = random.drawPayments(contents, 3)
			}
			slices.SortFunc(writes, trie.CompareEntries)
			expected := trie.List(nil).AppendMerged(leaf, writes)
			hasShrunk := slices.ContainsFunc(writes, func(write trie.Entry) bool { return len(write.Value) < len(contents[write.Key]) })
			extended, size, isEncoded := delta.appendWrites(leaf, 0, writes, random.IntN(4) > 0)
			if require.Equal(t, !hasShrunk && len(expected) <= trie.MaxLeafSize, isEncoded); !isEncoded {
				continue
			}
			actual, err := extended.applyTo(append(make([]byte, 0, size), original...))
			require.NoError(t, err)
			require.Equal(t, []byte(expected), actual)
			contents.applyWrites(writes)
			leaf, delta = expected, extended
		}
	})
}

// Small changes fill the branches with deltas, so that later splits overflow them.
func TestBalanceChangesMatchModel(t *testing.T) {
	t.Parallel()
	for seed := range countSeeds(9) {
		random := newGenerator(seed)
		options := Options{
			CacheSize: []int64{1, 64 << 10, 0}[seed%3], branchCacheSize: []int64{0, 1, 16 << 10}[seed%3],
			maxChildCount: []int{0, 0, 7}[seed/3], HasManualSavepoints: true,
		}
		contents, _ := newBalances(4500, seed)
		fs := importModel(t, contents)
		store := openTestStore(t, fs, options)
		oldView, oldContents := store.AcquireView(), maps.Clone(contents)
		for height := range 24 {
			writes := random.drawBalanceWrites(contents, []int{5, 60, 60, 600}[random.IntN(4)])
			update, err := store.latest.Stage(writes)
			require.NoError(t, err)
			if random.IntN(4) == 0 {
				require.NoError(t, store.WriteSavepoint()) // Writes nodes that the update has seen dirty.
			}
			require.NoError(t, store.Commit(update))
			contents.applyWrites(writes)
			if height%3 > 0 {
				continue
			}
			// A block during a savepoint adds deltas to leaves that have no page yet.
			savepointView := store.beginSavepoint()
			writes = random.drawBalanceWrites(contents, 60)
			require.NoError(t, commitWrites(store, writes))
			contents.applyWrites(writes)
			requireContents(t, contents, store.latest, writes)
			require.NoError(t, store.writeSavepoint(savepointView))
			requireContents(t, oldContents, oldView, writes)
			oldView.Release()
			oldView, oldContents = store.AcquireView(), maps.Clone(contents)
		}
		require.NoError(t, store.Close())
		require.Equal(t, contents.computeRoot(), requireIntact(t, fs).Root)
	}
}

func TestMostBalanceChangesWriteNoLeaf(t *testing.T) {
	const blockCount, writesPerBlock = 100, 20
	random := newGenerator(1)
	contents, keys := newBalances(3800, 0) // One branch of about 64 leaves.
	store := openTestStore(t, importModel(t, contents), Options{})
	for blockKeys := range slices.Chunk(keys[:blockCount*writesPerBlock], writesPerBlock) {
		var writes []trie.Entry
		for _, key := range blockKeys {
			writes = append(writes, trie.Entry{Key: key, Value: slices.Concat(contents[key][:12], random.drawBytes(4))})
		}
		require.NoError(t, commitWrites(store, writes))
		require.NoError(t, store.WriteSavepoint())
	}
	require.Less(t, store.GetStatistics().WrittenPageCount-blockCount, uint64(blockCount*writesPerBlock/6))
}

func FuzzApplyDelta(f *testing.F) {
	f.Add([]byte(leafDelta(nil).appendInsertion(3, 300).appendRun(2, []byte{1, 2})), make([]byte, 10))
	f.Fuzz(func(t *testing.T, delta, leaf []byte) {
		if result, err := leafDelta(delta).applyTo(append(make([]byte, 0, pageSize), leaf...)); err == nil {
			require.GreaterOrEqual(t, len(result), len(leaf))
			require.LessOrEqual(t, len(result), max(len(leaf), trie.MaxLeafSize))
		}
	})
}
