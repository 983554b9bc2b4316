package state

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

func listSignersKeys(group byte, count int) (keys []protocol.Hash) {
	for index := range count {
		keys = append(keys, protocol.ComputeSignersKey(protocol.Address{group, byte(index), byte(index >> 8)}))
	}
	return keys
}

func countPresentKeys(t require.TestingT, view *View, keys []protocol.Hash) (count int) {
	values, err := view.GetMany(keys)
	require.NoError(t, err)
	for _, value := range values {
		count += min(len(value), 1)
	}
	return count
}

func TestSignersFilterHidesNoKeyAndSavesReads(t *testing.T) {
	for _, storedCount := range []int{1, 3000} {
		contents, _ := newBalances(2000, 1)
		stored, added, absent := listSignersKeys(1, storedCount), listSignersKeys(2, 100), listSignersKeys(3, 1000)
		for _, key := range stored {
			contents[key] = make([]byte, 101)
		}
		store := openTestStore(t, importModel(t, contents), Options{})
		commitValue := func(keys []protocol.Hash, value []byte) {
			var writes []trie.Entry
			for _, key := range keys {
				writes = append(writes, trie.Entry{Key: key, Value: value})
			}
			view := store.AcquireView()
			defer view.Release()
			update, err := view.Stage(writes)
			require.NoError(t, err)
			require.NoError(t, store.Commit(update))
		}
		oldest := store.AcquireView()
		commitValue(stored[:1], nil)
		store.loadSignersFilter()

		readPageCount := store.GetStatistics().ReadPageCount
		require.Zero(t, countPresentKeys(t, oldest, absent))
		require.Equal(t, readPageCount, store.GetStatistics().ReadPageCount)

		commitValue(added, []byte{1})
		latest := store.AcquireView()
		require.Equal(t, storedCount, countPresentKeys(t, oldest, stored))
		require.Equal(t, storedCount-1, countPresentKeys(t, latest, stored))
		require.Equal(t, len(added), countPresentKeys(t, latest, added))
		oldest.Release()
		latest.Release()
		require.NoError(t, store.Close())
	}
}

// Signer sets share a prefix of 32 bits, so their subtree is far deeper than any other.
func TestSignersFilterHidesNoKeyAfterSnapshotsAndRestarts(t *testing.T) {
	t.Parallel()
	keys := listSignersKeys(1, 200)
	rapid.Check(t, func(t *rapid.T) {
		contents, _ := newBalances(100, 1)
		options, fs := drawOptions(t), importModel(t, contents)
		for storedCount := 0; storedCount < len(keys); {
			store := openTestStore(t, fs, options)
			var writes []trie.Entry
			for _, key := range keys[storedCount:min(len(keys), 2*storedCount+rapid.IntRange(1, 100).Draw(t, "added count"))] {
				writes = append(writes, trie.Entry{Key: key, Value: make([]byte, 530)})
			}
			storedCount += len(writes)
			require.NoError(t, commitWrites(store, writes))
			store.loadSignersFilter()
			require.True(t, store.signersFilter.isComplete.Load())
			require.Equal(t, storedCount, countPresentKeys(t, store.latest, keys))
			if rapid.Bool().Draw(t, "is snapshot") {
				fs = memfs.New()
				_, err := synchronize(fs, store.latest, options)
				require.NoError(t, err)
			}
			require.NoError(t, store.Close())
		}
	})
}
