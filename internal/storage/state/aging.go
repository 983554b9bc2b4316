package state

import (
	"errors"
	"math/rand/v2"
	"sync"

	"nerova.example/ledger/internal/platform/vfs"
)

// journal/offline-aging.md compares the result of these values with that of traffic.
const (
	// agedChangeSize is the size of a transfer in a delta.
	agedChangeSize = 7
	// agedChangesPerLeaf rewrite each leaf several times.
	agedChangesPerLeaf = 24
	// agedOverlaysPerPage overlays of a live page have not been replaced yet.
	agedOverlaysPerPage = 4
	// readAheadLevel is that of a branch above a few thousand others, which fit importCacheSize.
	readAheadLevel = 3
)

// emptyOperation inserts no bytes.
var emptyOperation = make(leafDelta, operationHeaderSize+1)

// Age gives a closed store the deltas, overlays and scattered free pages that long uniform
// traffic leaves, and keeps its entries. It only makes the store slower, so it is for benchmarks.
// It rewrites every branch and reads no leaf. shouldUpgradeFormat calls UpgradeFormat first.
func Age(fs vfs.FS, directory string, shouldUpgradeFormat bool) error {
	store, err := Open(fs, directory, Options{branchCacheSize: importCacheSize})
	if err != nil {
		return err
	}
	if shouldUpgradeFormat {
		store.UpgradeFormat()
	}
	store.pacer.isSavepointUrgent.Store(true)
	err = store.replaceSavepoint(store.latest, func(writer *savepointWriter, root *child) error {
		a := ager{writer, store, rand.New(rand.NewPCG(store.latest.height, 0))}
		a.scatterBranchPages()
		err := a.rewriteSubtree(root, 0)
		writer.allocator.general.cursor = 0 // The sweep has wrapped.
		return err
	})
	return errors.Join(err, store.Close())
}

type ager struct {
	*savepointWriter
	store  *Store
	random *rand.Rand
}

// scatterBranchPages leaves a quarter of the pages in the branches' sweep free.
func (a *ager) scatterBranchPages() {
	for page := a.allocator.branches.start; page < a.allocator.branches.end; page++ {
		if a.random.IntN(4) == 0 {
			a.allocator.reserved.addPages(extent{page, 1})
		}
	}
}

// rewriteSubtree replaces the branches under c, and sets c.page.
func (a *ager) rewriteSubtree(c *child, depth int) error {
	if c.isLeaf() {
		return nil
	}
	reader := nodeReader{pages: a.pages}
	defer reader.releaseNodes()
	stored, err := reader.loadNode(*c, depth)
	if err != nil {
		return err
	}
	root, children := newSubtree(stored, depth), make([]child, stored.countChildren())
	if c.level == readAheadLevel {
		a.readAhead(root)
	}
	for index := range children {
		children[index] = stored.getChild(index)
		if err := a.rewriteSubtree(&children[index], root.getChildDepth(index)); err != nil {
			return err
		}
	}
	a.countUses(&c.reference, stored, -1)
	a.padDeltas(children)
	return a.writeAgedBranch(c, encodeBranch(children))
}

// readAhead leaves errors to the read that needs the branch.
func (a *ager) readAhead(root subtree) {
	var loaders sync.WaitGroup
	defer loaders.Wait()
	for index := range root.end {
		loaders.Go(func() {
			_ = a.store.loadSubtree(subtree{root.branch, childRange{index, index + 1}, topHashCount, root.getChildDepth(index)}, false)
		})
	}
}

// padDeltas extends the deltas to the sizes that they would have after random transfers.
func (a *ager) padDeltas(children []child) {
	var sizes [maxChildCount]int
	freeSize := maxBranchSize - 1 - len(children)*childSize
	for range agedChangesPerLeaf * len(children) {
		size := &sizes[a.random.IntN(len(children))]
		if *size, freeSize = *size+agedChangeSize, freeSize-agedChangeSize; !shouldKeepDelta(*size, freeSize) {
			*size, freeSize = 0, freeSize+*size
		}
	}
	freeSize = maxBranchSize - computeBranchSize(children)
	for index := range children {
		leaf := &children[index]
		roundedSize := sizes[index] + a.random.IntN(len(emptyOperation))
		for leaf.isLeaf() && leaf.pageCount == 1 && len(emptyOperation) <= min(freeSize, min(roundedSize, maxDeltaSize)-len(leaf.delta)) {
			leaf.delta, freeSize = append(leaf.delta, emptyOperation...), freeSize-len(emptyOperation)
		}
	}
}

// drawLayout returns the overlays at a random time between two base pages. Each repeats
// the last changes of its children, so it applies to the branch itself.
func (a *ager) drawLayout(branch *node) (drawn branchLayout) {
	var layout branchLayout
	for layoutCount := 2; a.writesOverlays && layoutCount <= maxChildCount; layoutCount++ {
		kept, index := noChanges, a.random.IntN(branch.countChildren())
		kept[index] = max(branch.getDeltaSizes()[index], agedChangeSize) - agedChangeSize
		if layout.addOverlay(a.overlayBuffer[:0], branch, 0, kept) == nil {
			break
		} else if a.random.IntN(layoutCount) == 0 {
			drawn = layout
		}
	}
	return drawn
}

func (a *ager) writeAgedBranch(c *child, branch *node) error {
	err := a.writeWholeNode(c, branch)
	layout := a.drawLayout(branch)
	layout.basePage = c.page
	for index := 0; index < int(layout.overlayCount) && err == nil; index++ {
		info := &layout.overlays[index]
		info.id = getOverlayID(&c.hash) + layout.overlayCount - 1 - uint32(index)
		info.page, err = a.writeOverlay(layout.appendOverlay(a.overlayBuffer[:0], index, branch, info.id, &info.kept), info.id)
		if c.page = info.page; err == nil && a.overlayPage.overlayCount == agedOverlaysPerPage {
			err = a.finishOverlayPage()
		}
	}
	return err
}
