package state

import (
	"errors"
	"slices"

	"nerova.example/ledger/internal/vfs"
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
	if next.root, err = writer.writeSubtree(view.root.getFirstChild(), position{}); err != nil {
		return err
	}
	if err := writer.publishNodes(); err != nil {
		return err
	}
	if err := writer.freeSubtree(child{reference: previous.root}, position{}, &next.livePages); err != nil {
		return err
	}
	next.livePages.addSet(writer.newPages)
	next.allocationCursor = allocator.cursor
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
	return &allocator{
		reserved:        reserved,
		cursor:          durable.allocationCursor,
		targetPageCount: computeTargetPageCount(s.liveSize.Load(), fileSize, vfs.GetAvailableSize(s.pages.file)),
	}, nil
}

// checkpointWriter writes the dirty nodes of one view, in key order.
type checkpointWriter struct {
	pageWriter
	allocator *allocator
	newPages  pageSet
	// sharedPages holds the roots of the subtrees that the previous checkpoint also has.
	sharedPages pageSet
	// unpublished holds the dirty nodes whose pages are not synced yet.
	unpublished []writtenNode
}

type writtenNode struct {
	child
	position position
	contents *node
}

func (w *checkpointWriter) writeSubtree(c child, at position) (_ reference, err error) {
	contents := c.resolve()
	if contents == nil || contents == emptyLeaf {
		w.sharedPages.addPages(&c.reference)
		return c.reference, nil
	}
	if !c.isLeaf() {
		if contents, err = w.writeChildren(contents, at); err != nil {
			return reference{}, err
		}
	}
	if err := w.allocator.allocatePages(&c.reference); err != nil {
		return reference{}, err
	}
	w.newPages.addPages(&c.reference)
	if err := w.writeNode(&c.reference, contents); err != nil {
		return reference{}, err
	}
	if w.unpublished = append(w.unpublished, writtenNode{c, at, contents}); w.isSyncDue() {
		err = w.publishNodes()
	}
	return c.reference, err
}

// writeChildren returns a copy of a dirty branch in which every child has a page.
func (w *checkpointWriter) writeChildren(branch *node, at position) (_ *node, err error) {
	written := *branch
	written.references, written.dirty = slices.Clone(branch.references), nil
	for index, dirty := range branch.dirty {
		r := &written.references[index]
		if dirty == nil {
			w.sharedPages.addPages(r)
		} else if *r, err = w.writeSubtree(child{*r, dirty}, newSubtree(branch, at).locateChild(index)); err != nil {
			return nil, err
		}
	}
	return &written, nil
}

// publishNodes syncs the written nodes and redirects their readers to the pages.
func (w *checkpointWriter) publishNodes() error {
	if err := w.syncPages(); err != nil {
		return err
	}
	for _, written := range w.unpublished {
		w.pages.cacheNode(&written.reference, written.position, written.contents)
		written.dirty.page = written.page
		written.dirty.contents.Store(nil)
	}
	w.unpublished = w.unpublished[:0]
	return nil
}

// freeSubtree removes from livePages the nodes of the previous checkpoint that
// the new one does not share.
func (w *checkpointWriter) freeSubtree(c child, at position, livePages *pageSet) error {
	if c.pageCount == 0 || w.sharedPages.containsPage(c.page) {
		return nil
	}
	livePages.removePages(&c.reference)
	if c.isLeaf() {
		return nil
	}
	defer w.pages.branches.removeBranch(c.page)
	branch, err := w.pages.loadNode(c, at)
	if errors.Is(err, ErrCorrupt) {
		return nil // A repair has replaced this branch and recomputed livePages.
	} else if err != nil {
		return err
	}
	for index := range branch.references {
		r := &branch.references[index]
		if w.sharedPages.containsPage(r.page) {
			continue
		}
		if r.isLeaf() {
			livePages.removePages(r)
		} else if err := w.freeSubtree(child{reference: *r}, newSubtree(branch, at).locateChild(index), livePages); err != nil {
			return err
		}
	}
	return nil
}
