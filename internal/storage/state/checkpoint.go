package state

import (
	"errors"
	"slices"

	"nerova.example/ledger/internal/platform/vfs"
)

// retainedPages are the pages of an earlier checkpoint that views may read.
//
// A node that is on disk and in a view is also in the last checkpoint at or below
// the view's height, or in the first above it. Keeping those two is enough, so a
// view holds a bounded number of pages however long it lives.
type retainedPages struct {
	minHeight, maxHeight uint64
	pages                pageSet
}

// writeCheckpoint makes view durable. Calls must not overlap. It overwrites no
// page of the durable checkpoint, so a crash or an error leaves that intact.
func (s *Store) writeCheckpoint(view *View) error {
	previous := s.durable.Load()
	if view.height == previous.height {
		return nil
	}
	allocator, err := s.newAllocator(previous)
	if err != nil {
		return err
	}
	writer := checkpointWriter{pageWriter: pageWriter{pages: &s.pages, pacer: &s.pacer}, allocator: allocator}
	next := &manifest{status: previous.status, height: view.height, livePages: slices.Clone(previous.livePages)}
	defer writer.unpinNodes()
	root := view.root.getFirstChild()
	// Freeing comes first, so that new branches take the cache frames of those they replace.
	writer.markSharedPages(root)
	if err := writer.freeSubtree(previous.root, 0, &next.livePages); err != nil {
		return err
	}
	if err := writer.writeSubtree(&root); err != nil {
		return err
	}
	if err := writer.publishNodes(); err != nil {
		return err
	}
	next.livePages.addSet(writer.newPages)
	next.root, next.allocationCursor, s.branchCursor = root.reference, allocator.general.cursor, allocator.branches.cursor
	if err := writeManifest(s.fs, s.directory, next); err != nil {
		return err
	}
	s.retained = append(s.retained, retainedPages{s.durableMinHeight, next.height - 1, previous.livePages})
	s.durableMinHeight = previous.height + 1
	s.setDurable(next)
	return nil
}

func (s *Store) setDurable(durable *manifest) {
	s.durable.Store(durable)
	s.liveSize.Store(durable.livePages.countPages() * pageSize)
	s.setCacheLimits()
	// A small state stays in the page cache across a restart. For a large one, filling
	// and reclaiming the page cache costs more than its few hits save.
	if s.liveSize.Load() > s.options.maxBufferedSize {
		vfs.EnableDirectIO(s.pages.file)
	}
}

func (s *Store) newAllocator(durable *manifest) (*allocator, error) {
	fileSize, err := s.pages.file.Size()
	if err != nil {
		return nil, err
	}
	s.retained = slices.DeleteFunc(s.retained, func(retained retainedPages) bool {
		return !s.hasViewBetween(retained.minHeight, retained.maxHeight)
	})
	reserved := slices.Clone(durable.livePages)
	for _, retained := range s.retained {
		reserved.addSet(retained.pages)
	}
	liveSize := s.liveSize.Load()
	targetPageCount := computeTargetPageCount(liveSize, fileSize, vfs.GetAvailableSize(s.pages.file))
	result := &allocator{reserved: reserved, general: sweep{end: targetPageCount, cursor: durable.allocationCursor}}
	if liveSize > s.options.maxBufferedSize && !s.options.isImporting {
		result.separateBranches(uint32(liveSize/pageSize), s.branchCursor)
	}
	return result, nil
}

// checkpointWriter writes the dirty nodes of one view, in key order.
type checkpointWriter struct {
	pageWriter
	preloader
	allocator *allocator
	newPages  pageSet
	// sharedPages holds the roots of the subtrees that the previous checkpoint also has.
	sharedPages pageSet
	// unpublished holds the dirty nodes whose pages are not synced yet.
	unpublished []writtenNode
}

type writtenNode struct {
	dirty *dirtyNode
	page  uint32
	// cache is nil unless cached is a copy of the node that is pinned there.
	cache  *nodeCache
	cached pinnedNode
}

// writeSubtree sets c.page, after writing the child and what is below it if it is dirty.
func (w *checkpointWriter) writeSubtree(c *child) error {
	unwritten := c.resolve()
	if unwritten == nil || unwritten == emptyLeaf {
		return nil
	}
	w.preloadBytes(unwritten.contents)
	var childPages [maxChildCount]uint32
	if !c.isLeaf() {
		if err := w.writeChildren(unwritten, childPages[:]); err != nil {
			return err
		}
	}
	if err := w.allocator.allocatePages(&c.reference); err != nil {
		return err
	}
	w.newPages.addPages(c.extent)
	w.unpublished = append(w.unpublished, writtenNode{dirty: c.dirty, page: c.page})
	if !c.isLeaf() || c.pageCount == 1 && len(c.delta) == 0 && !c.dirty.isReplaced.Load() {
		unwritten = w.unpublished[len(w.unpublished)-1].pinCopy(w.pages.getCache(&c.reference), c.getCacheKey(), unwritten, childPages[:])
	}
	if err := w.writeNode(&c.reference, unwritten); err != nil || !w.isSyncDue() {
		return err
	}
	return w.publishNodes()
}

// writeChildren sets childPages at the indexes of the branch's dirty children.
func (w *checkpointWriter) writeChildren(branch *node, childPages []uint32) error {
	for index := range branch.countChildren() {
		if branch.getDirty(index) == nil {
			continue
		}
		c := branch.getChild(index)
		if err := w.writeSubtree(&c); err != nil {
			return err
		}
		childPages[index] = c.page
	}
	return nil
}

// pinCopy returns a copy of source in which every child has a page.
func (n *writtenNode) pinCopy(cache *nodeCache, key cacheKey, source *node, childPages []uint32) *node {
	cache.pinEmpty([]*pinnedNode{&n.cached})
	n.cache, n.cached.key = cache, key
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

func (w *checkpointWriter) markSharedPages(c child) {
	unwritten := c.resolve()
	if unwritten == nil {
		w.sharedPages.addPages(c.extent)
	}
	if unwritten == nil || c.isLeaf() {
		return
	}
	w.preloadBytes(unwritten.getReferences(childRange{0, unwritten.countChildren()}))
	for index := range unwritten.countChildren() {
		if unwritten.getDirty(index) == nil {
			w.sharedPages.addPages(unwritten.getReference(index).getExtent())
		} else {
			w.markSharedPages(unwritten.getChild(index))
		}
	}
}

// freeSubtree removes from livePages the nodes of the previous checkpoint that
// the new one does not share.
func (w *checkpointWriter) freeSubtree(r reference, depth int, livePages *pageSet) error {
	if r.pageCount == 0 || w.sharedPages.containsPage(r.page) {
		return nil
	}
	if livePages.removePages(r.extent); r.isLeaf() {
		return nil
	}
	defer w.pages.branches.removeKeys([]cacheKey{r.getCacheKey()})
	reader := nodeReader{pages: w.pages, isScanning: true}
	defer reader.releaseNodes()
	branch, err := reader.loadNode(child{reference: r}, depth)
	if errors.Is(err, ErrCorrupt) {
		return nil // A repair has replaced this branch and recomputed livePages.
	} else if err != nil {
		return err
	}
	w.preloadBytes(branch.contents)
	for index := range branch.countChildren() {
		if encoded := branch.getReference(index); !w.sharedPages.containsPage(encoded.getExtent().page) {
			if err := w.freeSubtree(encoded.decode(), newSubtree(branch, depth).getChildDepth(index), livePages); err != nil {
				return err
			}
		}
	}
	return nil
}
