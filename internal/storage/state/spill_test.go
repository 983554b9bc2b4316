package state

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs/memfs"
)

// listDirtyNodes returns the unwritten nodes below branch, without loading the spilled ones.
func listDirtyNodes(branch *node) (nodes []*node) {
	for _, dirty := range branch.dirty {
		if dirty != nil && dirty.node.Load() != nil {
			nodes = append(append(nodes, dirty.node.Load()), listDirtyNodes(dirty.node.Load())...)
		}
	}
	return nodes
}

func computeDirtyHeapSize(view *View) (size int64) {
	for _, unwritten := range listDirtyNodes(view.root.branch) {
		size += int64(len(unwritten.contents))
	}
	return size
}

func TestLargeUpdateKeepsOnlyItsLimitOnTheHeap(t *testing.T) {
	t.Parallel()
	const maxUpdateSize = 100_000
	original, _ := newBalances(20_000, 1)
	for name, entryCount := range map[string]int{"patched leaves": 20_000, "split leaves": 40_000} {
		changed, _ := newBalances(entryCount, math.MaxUint64)
		fs := importModel(t, original)
		store := openTestStore(t, fs, Options{maxUpdateSize: maxUpdateSize, HasManualSavepoints: true})
		require.NoError(t, commitWrites(store, changed.listEntries()))
		require.Less(t, computeDirtyHeapSize(store.latest), int64(2*maxUpdateSize), name)
		requireContents(t, changed, store.latest, nil)
		names, err := fs.List(testDirectory)
		require.NoError(t, err)
		require.NotContains(t, names, spillFileName)
		require.NoError(t, store.Close())
		require.Equal(t, changed.computeRoot(), requireIntact(t, fs).Root)
	}
}

func TestUpdateStaysOnTheHeapIfTheDiskIsFull(t *testing.T) {
	t.Parallel()
	contents, _ := newBalances(1000, 1)
	fs := importModel(t, model{})
	store := openTestStore(t, fs, Options{maxUpdateSize: 1, HasManualSavepoints: true})
	fs.SetCapacity(fs.UsedSize())
	require.NoError(t, commitWrites(store, contents.listEntries()))
	require.Greater(t, computeDirtyHeapSize(store.latest), int64(49*len(contents)))
	fs.SetCapacity(memfs.Unlimited)
	require.NoError(t, store.Close())
	require.Equal(t, contents.computeRoot(), requireIntact(t, fs).Root)
}

func TestDamagedSpillFileNeverReachesASavepoint(t *testing.T) {
	t.Parallel()
	original, keys := newBalances(1000, 1)
	changed, _ := newBalances(1000, math.MaxUint64)
	fs := importModel(t, original)
	store := openTestStore(t, fs, Options{maxUpdateSize: 1, HasManualSavepoints: true})
	require.NoError(t, commitWrites(store, changed.listEntries()))
	nodes := listDirtyNodes(store.latest.root.branch)
	record := nodes[len(nodes)-1].spilled
	_, err := record.file.WriteAt([]byte("damage"), record.offset)
	require.NoError(t, err)

	_, err = store.latest.GetMany(keys)
	require.ErrorContains(t, err, "spill file: checksum does not match")
	require.ErrorContains(t, store.Close(), "spill file: checksum does not match")
	require.Equal(t, original.computeRoot(), requireIntact(t, fs).Root)
}
