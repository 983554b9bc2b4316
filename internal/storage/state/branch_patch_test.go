package state

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
)

// patchFixture changes the balances below one branch of leaves, which is never cached.
type patchFixture struct {
	*Store
	t        *testing.T
	random   generator
	contents model
	keys     []protocol.Hash
}

func newPatchFixture(t *testing.T) patchFixture {
	contents, keys := newBalances(7000, 1)
	store := openTestStore(t, importModel(t, contents), Options{HasManualSavepoints: true, branchCacheSize: 1})
	return patchFixture{store, t, newGenerator(1), contents, slices.DeleteFunc(keys, func(key protocol.Hash) bool { return key[0] >= 0x80 })}
}

func (f patchFixture) commitChange() {
	writes := f.random.drawTransfers(f.contents, f.keys, 1)
	f.contents.applyWrites(writes)
	require.NoError(f.t, commitWrites(f.Store, writes))
}

// commitDuringSavepoint stages a change on a version that is then written.
func (f patchFixture) commitDuringSavepoint(beforeWrite func()) {
	view := f.beginSavepoint()
	f.commitChange()
	beforeWrite()
	require.NoError(f.t, f.writeSavepoint(view))
}

func (f patchFixture) getBranch() *node { return listDirtyNodes(f.latest.root.branch)[1] }

func TestBranchIsAPatchUntilItHasChangedOften(t *testing.T) {
	t.Parallel()
	f := newPatchFixture(t)
	for changeCount := 1; changeCount <= maxPatchAncestorCount+3; changeCount++ {
		f.commitChange()
		require.Equal(t, changeCount <= maxPatchAncestorCount+1, f.getBranch().isPatch())
		require.Equal(t, f.getBranch().isPatch(), len(f.getBranch().contents) < pageSize/4)
		requireContents(t, f.contents, f.latest, nil)
	}
}

func TestBranchThatIsAlwaysDirtyStaysASmallPatch(t *testing.T) {
	t.Parallel()
	f := newPatchFixture(t)
	for range 5 * maxPatchChildCount {
		f.commitDuringSavepoint(func() {})
		require.LessOrEqual(t, f.getBranch().countChildren(), 2)
	}
	requireContents(t, f.contents, f.latest, nil)
	require.NoError(t, f.Close())
	require.Equal(t, f.contents.computeRoot(), requireIntact(t, f.fs).Root)
}

func TestViewRetainsTheBaseThatASlowReaderHasSelected(t *testing.T) {
	t.Parallel()
	f := newPatchFixture(t)
	f.commitChange()
	var base reference
	f.commitDuringSavepoint(func() {
		t.Cleanup(f.AcquireView().Release)
		base, _ = f.getBranch().patchHeader.findBase()
	})
	for range 200 {
		f.commitChange()
		require.NoError(t, f.WriteSavepoint())
	}
	reader := nodeReader{pages: &f.pages}
	defer reader.releaseNodes()
	_, err := reader.loadNode(child{reference: base}, 1)
	require.NoError(t, err)
}
