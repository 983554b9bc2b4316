package history

import (
	"context"
	"crypto/sha256"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/internal/storage/state"
	"nerova.example/ledger/internal/storage/state/entryfile"
	"nerova.example/ledger/protocol/trie"
)

func TestStateScrubFindsDamageInEveryPart(t *testing.T) {
	entries, initial := make([]trie.Entry, 100_000), memfs.New()
	for index := range entries {
		entries[index] = trie.Entry{Key: sha256.Sum256([]byte{byte(index), byte(index >> 8), byte(index >> 16)}), Value: make([]byte, 40)}
	}
	slices.SortFunc(entries, func(a, b trie.Entry) int { return slices.Compare(a.Key[:], b.Key[:]) })
	_, err := state.Import(initial, "/state", 0, entryfile.IterateSlice(entries))
	require.NoError(t, err)
	pageCount := state.GetFileSize(initial, "/state") / 4096
	for part := range int64(5) {
		synctest.Test(t, func(t *testing.T) {
			fs := initial.Clone()
			store, err := state.Open(fs, "/state", state.Options{ReadOnly: true})
			require.NoError(t, err)
			defer store.Close()
			loadIntoCache(t, store, entries)
			if part > 0 {
				require.NoError(t, fs.FlipBit("/state/pages", 8*(pageCount*part/5*4096+100)))
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			ScrubState(ctx, store, func(found error) { err = found })
			if part > 0 {
				require.ErrorIs(t, err, state.ErrCorrupt)
			} else {
				require.NoError(t, err)
			}
		})
	}
}

func loadIntoCache(t *testing.T, store *state.Store, entries []trie.Entry) {
	view := store.AcquireView()
	defer view.Release()
	for group := range slices.Chunk(entries, 8) {
		_, err := view.Get(group[0].Key)
		require.NoError(t, err)
	}
}
