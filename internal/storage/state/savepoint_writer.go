package state

import (
	"bytes"
	"errors"
)

// savepointWriter writes the dirty nodes of one view, in key order.
type savepointWriter struct {
	pageWriter
	preloader
	allocator      *allocator
	writesOverlays bool
	usageChanges   usageChanges
	// Below a branch that has changed its shape, keptLeaves and keptBranches hold the
	// roots of the subtrees that must not be freed.
	keptLeaves    pageSet
	keptBranches  map[reference]bool
	readers       []*branchReader
	overlayPage   overlayPage
	overlayBuffer [2 * pageSize]byte
	// freedBranches holds the results of freeSubtree until the subtree that replaces them is written.
	freedBranches []cacheKey
	// unsynced collects the written nodes. syncing holds the earlier ones, whose sync has started.
	unsynced, syncing unpublishedNodes
}

// unpublishedNodes are dirty nodes whose pages are not known to be durable.
type unpublishedNodes struct {
	nodes []writtenNode
	// replacedBranches stay cached until the nodes are published, because they may be the bases of patches.
	replacedBranches []cacheKey
	// waitForSync is nil until the sync has started.
	waitForSync func() error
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

// replaceRoot is replaceSubtree for the whole trie.
func (w *savepointWriter) replaceRoot(previous reference, root *child) error {
	reader := w.acquireReader()
	defer w.releaseReader(reader)
	reader.addChild(child{reference: previous}, root.dirty, 0)
	reader.loadBranches()
	return w.replaceSubtree(reader, previous, root, 0)
}

// replaceSubtree writes what is dirty in c and sets c.page. It frees what c does not share with
// previous, the node that the previous savepoint has at the same prefix and that siblings has loaded.
func (w *savepointWriter) replaceSubtree(siblings *branchReader, previous reference, c *child, depth int) error {
	unwritten, err := c.loadUnwritten()
	stored := siblings.takeBranch(previous)
	switch {
	case err != nil || unwritten == nil && c.reference == previous:
		return err
	case previous.isLeaf() && c.isLeaf():
		if unwritten != nil || c.extent != previous.extent {
			w.countUses(&previous, nil, -1)
		}
		return w.writeSubtree(c)
	case unwritten != nil && stored != nil && !c.isLeaf() && !w.keptBranches[previous]:
		// stored is the base of a patch, because no later version is written yet.
		if unwritten.isPatch() || bytes.Equal(stored.getForkDepths(), unwritten.getForkDepths()) {
			return w.replaceBranch(previous, stored, c, unwritten, depth)
		}
	}
	if err := w.markKeptNodes(*c); err != nil {
		return err
	}
	if err := w.freeSubtree(previous, depth); err != nil {
		return err
	}
	if err := w.writeSubtree(c); err != nil {
		return err
	}
	// A sync within writeSubtree must not evict them, because the remaining patches would each read their base from the disk.
	w.unsynced.replacedBranches, w.freedBranches = append(w.unsynced.replacedBranches, w.freedBranches...), w.freedBranches[:0]
	return nil
}

// loadWholeNode is child.loadUnwritten that applies a patch to its base.
func (w *savepointWriter) loadWholeNode(c *child) (*node, error) {
	unwritten := c.findUnwritten()
	if !unwritten.isPatch() {
		return unwritten.loadContents()
	}
	reader := w.acquireReader()
	defer w.releaseReader(reader)
	whole, err := reader.loadNode(*c, int(unwritten.patchHeader.depth))
	if err != nil {
		return nil, err
	}
	return new(*whole), nil
}

func (w *savepointWriter) acquireReader() (reader *branchReader) {
	if last := len(w.readers) - 1; last >= 0 {
		reader, w.readers = w.readers[last], w.readers[:last]
		return reader
	}
	return &branchReader{nodeReader: nodeReader{pages: w.pages, isScanning: true}}
}

func (w *savepointWriter) releaseReader(reader *branchReader) {
	reader.releaseBranches()
	w.readers = append(w.readers, reader)
}

// replaceBranch is replaceSubtree for two branches whose children have the same prefixes.
func (w *savepointWriter) replaceBranch(storedReference reference, stored *node, c *child, unwritten *node, depth int) error {
	reader, children := w.acquireReader(), newSubtree(stored, depth)
	defer w.releaseReader(reader)
	reader.replaced = appendReplacedChildren(reader.replaced, stored, unwritten)
	for _, changed := range reader.replaced {
		index := int(changed.forkDepth)
		reader.addChild(child{reference: stored.getReference(index).decode()}, changed.dirty, children.getChildDepth(index))
	}
	reader.loadBranches()
	kept := noChanges
	for position := range reader.replaced {
		changed, index := &reader.replaced[position], int(reader.replaced[position].forkDepth)
		previous := stored.getChild(index)
		if err := w.replaceSubtree(reader, previous.reference, changed, children.getChildDepth(index)); err != nil {
			return err
		}
		// Only now is the page of a dirty child known.
		var written encodedReference
		written.encode(&changed.reference)
		changed.dirty, kept[index] = nil, compareChild(stored.getReference(index), &written, previous.delta, changed.delta)
	}
	w.unsynced.replacedBranches = append(w.unsynced.replacedBranches, storedReference.getCacheKey())
	return w.writeBranch(c, w.pinBranch(c, stored, reader.replaced, unwritten.hashes), stored, &kept)
}

// appendReplacedChildren appends the children of unwritten that are dirty or may differ from those of stored.
func appendReplacedChildren(replaced []replacedChild, stored, unwritten *node) []replacedChild {
	if unwritten.isPatch() {
		return unwritten.appendChildren(replaced)
	}
	kept := compareChildren(stored, unwritten)
	for index := range unwritten.countChildren() {
		if kept[index] != unchanged || unwritten.getDirty(index) != nil {
			replaced = append(replaced, unwritten.getChild(index))
			replaced[len(replaced)-1].forkDepth = uint8(index)
		}
	}
	return replaced
}

// writeSubtree sets c.page, after writing the child and what is below it if it is dirty.
func (w *savepointWriter) writeSubtree(c *child) error {
	unwritten, err := w.loadWholeNode(c)
	if unwritten == nil || unwritten == emptyLeaf {
		return err
	}
	if w.preloadBytes(unwritten.contents); c.isLeaf() {
		return w.writeLeaf(c, unwritten)
	}
	replaced := appendReplacedChildren(nil, unwritten, unwritten)
	for position := range replaced {
		if err := w.writeSubtree(&replaced[position]); err != nil {
			return err
		}
		replaced[position].dirty = nil
	}
	return w.writeBranch(c, w.pinBranch(c, unwritten, replaced, unwritten.hashes), nil, nil)
}

func (w *savepointWriter) writeLeaf(c *child, leaf *node) error {
	if err := w.writeWholeNode(c, leaf); err != nil {
		return err
	}
	written := writtenNode{dirty: c.dirty}
	if c.pageCount == 1 && len(c.delta) == 0 && !c.dirty.isReplaced.Load() {
		written.pinCopy(w.pages.leaves, leaf)
		written.cached.isCommitted = true
	}
	w.addUnpublished(written, c)
	return w.publishIfDue()
}

// writeBranch writes the overlay kept on stored, which may be nil, or else a base page.
func (w *savepointWriter) writeBranch(c *child, written writtenNode, stored *node, kept *keptSizes) (err error) {
	branch := &written.cached.node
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

func (w *savepointWriter) writeWholeNode(c *child, contents *node) error {
	if err := w.allocator.allocatePages(&c.extent, c.isLeaf()); err != nil {
		return err
	}
	w.countUses(&reference{extent: c.extent}, nil, 1)
	return w.writePages(c.extent, contents.contents, c.isLeaf())
}

func (w *savepointWriter) countUses(r *reference, contents *node, change int) {
	visitPages(r, contents, func(page uint32) { w.usageChanges.addChange(page, change) })
}

func (w *savepointWriter) writeOverlay(overlay []byte, id uint32) (page uint32, err error) {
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

func (w *savepointWriter) finishOverlayPage() error {
	finished := w.overlayPage
	if finished.overlayCount == 0 {
		return nil
	}
	w.overlayPage = overlayPage{contents: finished.contents[:0]}
	w.usageChanges.addChange(finished.page, finished.overlayCount)
	return w.writePages(finished.extent, finished.contents, false)
}

func (w *savepointWriter) addUnpublished(written writtenNode, c *child) {
	written.page, written.cached.key = c.page, c.getCacheKey()
	w.unsynced.nodes = append(w.unsynced.nodes, written)
}

func (w *savepointWriter) publishIfDue() error {
	if !w.isSyncDue() {
		return nil
	} else if w.overlapsSyncs() {
		return w.syncNodes()
	}
	return w.publishNodes()
}

// pinBranch returns a copy of base with replaced, after which every child has a page.
func (w *savepointWriter) pinBranch(c *child, base *node, replaced []replacedChild, hashes []byte) writtenNode {
	written := writtenNode{dirty: c.dirty}
	written.pinCopy(w.pages.branches, &node{hashes: hashes})
	written.cached.replaceChildren(base, replaced)
	return written
}

func (n *writtenNode) pinCopy(cache *nodeCache, source *node) {
	cache.pinEmpty([]*pinnedNode{&n.cached})
	n.cache = cache
	n.cached.fillPage(source)
}

// publishNodes syncs and publishes all written nodes.
func (w *savepointWriter) publishNodes() error {
	if err := w.syncNodes(); err != nil {
		return err
	}
	return w.publishSyncing()
}

// syncNodes starts the sync of the unsynced nodes, after it has published those of the previous one.
func (w *savepointWriter) syncNodes() error {
	if err := w.finishOverlayPage(); err != nil {
		return err
	}
	if err := w.publishSyncing(); err != nil {
		return err
	}
	w.unsynced, w.syncing = w.syncing, w.unsynced
	w.syncing.waitForSync = w.startSync()
	return nil
}

// publishSyncing waits for the started sync, and redirects the readers of its nodes to the pages.
// It caches them first, which removes what was cached for the pages' earlier contents.
func (w *savepointWriter) publishSyncing() error {
	synced := &w.syncing
	if synced.waitForSync == nil {
		return nil
	}
	if err := synced.waitForSync(); err != nil {
		return err
	}
	for index := range synced.nodes {
		synced.nodes[index].cached.shouldInsert = true
	}
	synced.unpinNodes()
	for _, written := range synced.nodes {
		written.dirty.page = written.page
		written.dirty.node.Store(nil)
	}
	w.pages.branches.removeKeys(synced.replacedBranches)
	*synced = unpublishedNodes{nodes: synced.nodes[:0], replacedBranches: synced.replacedBranches[:0]}
	return nil
}

// abandonNodes ends the I/O and the pins that remain after an error.
func (w *savepointWriter) abandonNodes() {
	_ = w.waitForWrites(0)
	if w.syncing.waitForSync != nil {
		_ = w.syncing.waitForSync()
	}
	w.syncing.unpinNodes()
	w.unsynced.unpinNodes()
}

func (u *unpublishedNodes) unpinNodes() {
	for index := range u.nodes {
		if written := &u.nodes[index]; written.cache != nil {
			written.cache.unpinNodes([]*pinnedNode{&written.cached})
		}
	}
}

func (w *savepointWriter) markKeptNodes(c child) error {
	unwritten, err := w.loadWholeNode(&c)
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

// freeSubtree frees the nodes of the previous savepoint that are not marked as kept.
func (w *savepointWriter) freeSubtree(r reference, depth int) error {
	if r.isLeaf() && !w.keptLeaves.containsPage(r.page) {
		w.countUses(&r, nil, -1)
	}
	if r.isLeaf() || w.keptBranches[r] {
		return nil
	}
	w.freedBranches = append(w.freedBranches, r.getCacheKey())
	reader := w.acquireReader()
	defer w.releaseReader(reader)
	branch, err := reader.loadNode(child{reference: r}, depth)
	if errors.Is(err, ErrCorrupt) {
		return nil // The new savepoint does not need the branch. Its pages leak until a repair.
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
