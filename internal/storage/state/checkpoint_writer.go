package state

import (
	"bytes"
	"errors"
)

// checkpointWriter writes the dirty nodes of one view, in key order.
type checkpointWriter struct {
	pageWriter
	preloader
	allocator      *allocator
	writesOverlays bool
	usageChanges   usageChanges
	// Below a branch that has changed its shape, keptLeaves and keptBranches hold the
	// roots of the subtrees that must not be freed.
	keptLeaves   pageSet
	keptBranches map[reference]bool
	// readers holds one reader for each level of recursion.
	readers       []*nodeReader
	overlayPage   overlayPage
	overlayBuffer [2 * pageSize]byte
	// unpublished holds the dirty nodes whose pages are not synced yet.
	unpublished []writtenNode
}

// overlayPage collects overlays for a page that is allocated and not yet written.
type overlayPage struct {
	extent
	contents     []byte
	overlayCount int
}

type writtenNode struct {
	dirty *dirtyNode
	page  uint32
	// cache is nil unless cached is a copy of the node that is pinned there.
	cache  *nodeCache
	cached pinnedNode
}

// replaceSubtree writes what is dirty in c and sets c.page. It frees what c does not
// share with previous, the node that the previous checkpoint has at the same prefix.
func (w *checkpointWriter) replaceSubtree(previous reference, c *child, depth int) error {
	unwritten, err := c.resolve()
	switch {
	case err != nil || unwritten == nil && c.reference == previous:
		return err
	case previous.isLeaf() && c.isLeaf():
		if unwritten != nil || c.extent != previous.extent {
			w.countUses(&previous, nil, -1)
		}
		return w.writeSubtree(c)
	case unwritten != nil && !previous.isLeaf() && !c.isLeaf() && !w.keptBranches[previous]:
		reader := w.acquireReader()
		defer w.releaseReader(reader)
		stored, err := reader.loadNode(child{reference: previous}, depth)
		if err == nil && bytes.Equal(stored.getForkDepths(), unwritten.getForkDepths()) {
			w.pages.branches.removeKeys([]cacheKey{previous.getCacheKey()})
			return w.replaceBranch(stored, c, unwritten, depth)
		}
	}
	if err := w.markKeptNodes(*c); err != nil {
		return err
	}
	if err := w.freeSubtree(previous, depth); err != nil {
		return err
	}
	return w.writeSubtree(c)
}

func (w *checkpointWriter) acquireReader() (reader *nodeReader) {
	if last := len(w.readers) - 1; last >= 0 {
		reader, w.readers = w.readers[last], w.readers[:last]
		return reader
	}
	return &nodeReader{pages: w.pages, isScanning: true}
}

func (w *checkpointWriter) releaseReader(reader *nodeReader) {
	reader.releaseNodes()
	w.readers = append(w.readers, reader)
}

// replaceBranch is replaceSubtree for two branches whose children have the same prefixes.
func (w *checkpointWriter) replaceBranch(stored *node, c *child, unwritten *node, depth int) error {
	w.preloadBytes(stored.contents)
	w.preloadBytes(unwritten.contents)
	var childPages [maxChildCount]uint32
	kept := compareChildren(stored, unwritten)
	for index := range unwritten.countChildren() {
		if kept[index] == unchanged && unwritten.getDirty(index) == nil {
			continue
		}
		previous, changed := stored.getChild(index), unwritten.getChild(index)
		if err := w.replaceSubtree(previous.reference, &changed, newSubtree(stored, depth).getChildDepth(index)); err != nil {
			return err
		}
		// Only now is the page of a dirty child known.
		var written encodedReference
		written.encode(&changed.reference)
		childPages[index], kept[index] = changed.page, compareChild(stored.getReference(index), &written, previous.delta, changed.delta)
	}
	return w.writeBranch(c, unwritten, childPages[:], stored, &kept)
}

// writeSubtree sets c.page, after writing the child and what is below it if it is dirty.
func (w *checkpointWriter) writeSubtree(c *child) error {
	unwritten, err := c.resolve()
	if unwritten == nil || unwritten == emptyLeaf {
		return err
	}
	if w.preloadBytes(unwritten.contents); c.isLeaf() {
		return w.writeLeaf(c, unwritten)
	}
	var childPages [maxChildCount]uint32
	for index := range unwritten.countChildren() {
		if unwritten.getDirty(index) != nil {
			changed := unwritten.getChild(index)
			if err := w.writeSubtree(&changed); err != nil {
				return err
			}
			childPages[index] = changed.page
		}
	}
	return w.writeBranch(c, unwritten, childPages[:], nil, nil)
}

func (w *checkpointWriter) writeLeaf(c *child, leaf *node) error {
	if err := w.writeWholeNode(c, leaf); err != nil {
		return err
	}
	written := writtenNode{dirty: c.dirty}
	if c.pageCount == 1 && len(c.delta) == 0 && !c.dirty.isReplaced.Load() {
		written.pinCopy(w.pages.leaves, leaf, nil)
		written.cached.isCommitted = true
	}
	w.addUnpublished(written, c)
	return w.publishIfDue()
}

// writeBranch writes the overlay kept on stored, which may be nil, or else a base page.
func (w *checkpointWriter) writeBranch(c *child, unwritten *node, childPages []uint32, stored *node, kept *keptSizes) (err error) {
	written := writtenNode{dirty: c.dirty}
	branch := written.pinCopy(w.pages.branches, unwritten, childPages)
	layout := branch.getLayout()
	var overlay []byte
	if stored != nil && w.writesOverlays {
		*layout = *stored.getLayout()
		overlay = layout.addOverlay(w.overlayBuffer[:0], branch, getOverlayID(&c.hash), *kept)
	}
	if overlay != nil {
		for index, previous := layout.overlayCount-1, stored.getLayout(); index < previous.overlayCount; index++ {
			w.usageChanges.addChange(previous.overlays[index].page, -1)
		}
		c.page, err = w.writeOverlay(overlay, getOverlayID(&c.hash))
		layout.overlays[layout.overlayCount-1].page = c.page
	} else {
		if stored != nil {
			w.countUses(&c.reference, stored, -1)
		}
		err = w.writeWholeNode(c, branch)
		*layout = branchLayout{basePage: c.page}
	}
	if w.addUnpublished(written, c); err != nil {
		return err
	}
	return w.publishIfDue()
}

func (w *checkpointWriter) writeWholeNode(c *child, contents *node) error {
	if err := w.allocator.allocatePages(&c.extent, c.isLeaf()); err != nil {
		return err
	}
	w.countUses(&reference{extent: c.extent}, nil, 1)
	return w.writePages(c.extent, contents.contents, c.isLeaf())
}

func (w *checkpointWriter) countUses(r *reference, contents *node, change int) {
	visitPages(r, contents, func(page uint32) { w.usageChanges.addChange(page, change) })
}

func (w *checkpointWriter) writeOverlay(overlay []byte, id uint32) (page uint32, err error) {
	open := &w.overlayPage
	if len(open.contents)+len(overlay) > maxBranchSize || findOverlay(open.contents, id) != nil {
		err = w.finishOverlayPage()
	}
	if err == nil && open.overlayCount == 0 {
		open.pageCount, open.contents = 1, append(open.contents, overlayPageMarker)
		err = w.allocator.allocatePages(&open.extent, false)
	}
	open.contents, open.overlayCount = append(open.contents, overlay...), open.overlayCount+1
	return open.page, err
}

func (w *checkpointWriter) finishOverlayPage() error {
	finished := w.overlayPage
	if finished.overlayCount == 0 {
		return nil
	}
	w.overlayPage = overlayPage{contents: finished.contents[:0]}
	w.usageChanges.addChange(finished.page, finished.overlayCount)
	return w.writePages(finished.extent, finished.contents, false)
}

func (w *checkpointWriter) addUnpublished(written writtenNode, c *child) {
	written.page, written.cached.key = c.page, c.getCacheKey()
	w.unpublished = append(w.unpublished, written)
}

func (w *checkpointWriter) publishIfDue() error {
	if !w.isSyncDue() {
		return nil
	}
	return w.publishNodes()
}

// pinCopy returns a copy of source in which every child has a page.
func (n *writtenNode) pinCopy(cache *nodeCache, source *node, childPages []uint32) *node {
	cache.pinEmpty([]*pinnedNode{&n.cached})
	n.cache = cache
	n.cached.fillPage(source)
	for index, dirty := range source.dirty {
		if dirty != nil {
			n.cached.getReference(index).setPage(childPages[index])
		}
	}
	return &n.cached.node
}

// publishNodes syncs the written nodes and redirects their readers to the pages.
// It caches them first, which removes what was cached for the pages' earlier contents.
func (w *checkpointWriter) publishNodes() error {
	if err := w.finishOverlayPage(); err != nil {
		return err
	}
	if err := w.syncPages(); err != nil {
		return err
	}
	for index := range w.unpublished {
		w.unpublished[index].cached.shouldInsert = true
	}
	w.unpinNodes()
	for _, written := range w.unpublished {
		written.dirty.page = written.page
		written.dirty.node.Store(nil)
	}
	w.unpublished = w.unpublished[:0]
	return nil
}

func (w *checkpointWriter) unpinNodes() {
	for index := range w.unpublished {
		if written := &w.unpublished[index]; written.cache != nil {
			written.cache.unpinNodes([]*pinnedNode{&written.cached})
		}
	}
}

func (w *checkpointWriter) markKeptNodes(c child) error {
	unwritten, err := c.resolve()
	switch {
	case err != nil:
	case unwritten == nil && c.isLeaf():
		w.keptLeaves.addPages(c.extent)
	case unwritten == nil:
		w.keptBranches[c.reference] = true
	case !c.isLeaf():
		for index := 0; index < unwritten.countChildren() && err == nil; index++ {
			err = w.markKeptNodes(child{reference: unwritten.getReference(index).decode(), dirty: unwritten.getDirty(index)})
		}
	}
	return err
}

// freeSubtree frees the nodes of the previous checkpoint that are not marked as kept.
func (w *checkpointWriter) freeSubtree(r reference, depth int) error {
	if r.isLeaf() && !w.keptLeaves.containsPage(r.page) {
		w.countUses(&r, nil, -1)
	}
	if r.isLeaf() || w.keptBranches[r] {
		return nil
	}
	defer w.pages.branches.removeKeys([]cacheKey{r.getCacheKey()})
	reader := w.acquireReader()
	defer w.releaseReader(reader)
	branch, err := reader.loadNode(child{reference: r}, depth)
	if errors.Is(err, ErrCorrupt) {
		return nil // The new checkpoint does not need the branch. Its pages leak until a repair.
	} else if err != nil {
		return err
	}
	w.countUses(&r, branch, -1)
	for index := range branch.countChildren() {
		if err := w.freeSubtree(branch.getReference(index).decode(), newSubtree(branch, depth).getChildDepth(index)); err != nil {
			return err
		}
	}
	return nil
}
