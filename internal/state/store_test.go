package state

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"nerova.example/ledger/internal/vfs"
)

func TestStoreMatchesModel(t *testing.T) {
	directory := t.TempDir() + "/state"
	rapid.Check(t, func(t *rapid.T) {
		require.NoError(t, vfs.OS.RemoveAll(directory))
		_, err := Open(vfs.OS, directory, Options{})
		require.ErrorIs(t, err, ErrNotInitialized)
		random, contents := newGenerator(rapid.Uint64().Draw(t, "seed")), model{}
		contents.applyWrites(random.drawWrites(contents, 100))
		root, err := Import(vfs.OS, directory, 0, contents.streamEntries())
		require.NoError(t, err)
		require.Equal(t, contents.computeRoot(), root)
		for round := range uint64(2) {
			store, err := Open(vfs.OS, directory, Options{})
			require.NoError(t, err)
			for index := range uint64(3) {
				view, previous := store.AcquireView(), maps.Clone(contents)
				require.Equal(t, 3*round+index, view.Height())
				writes := random.drawWrites(contents, 100)
				require.NoError(t, commitWrites(store, writes))
				contents.applyWrites(writes)
				requireContents(t, previous, view, writes)
				view.Release()
			}
			require.NoError(t, store.Close())
		}
	})
}
