package state

import (
	"maps"
	"slices"

	"nerova.example/ledger/internal/platform/vfs"
)

// retainedPages are the pages of an earlier savepoint that views may read.
//
// A node that is on disk and in a view is also in the last savepoint at or below
// the view's height, or in the first above it. A view that was committed during a savepoint
// may also read the bases of patches from the one before. Keeping those three is enough,
// so a view holds a bounded number of pages however long it lives.
type retainedPages struct {
	minHeight, maxHeight uint64
	pages                pageSet
}

// writeSavepoint makes view durable. Calls must not overlap. It overwrites no
// page of the durable savepoint, so a crash or an error leaves that intact.
func (s *Store) writeSavepoint(view *View) error {
	previous := s.durable.Load()
	if view.height == previous.height {
		return nil
	}
	return s.replaceSavepoint(view, func(writer *savepointWriter, root *child) error { return writer.replaceRoot(previous.root, root) })
}

// replaceSavepoint makes view durable in the pages that writeTrie stores it in.
func (s *Store) replaceSavepoint(view *View, writeTrie func(writer *savepointWriter, root *child) error) error {
	previous := s.durable.Load()
	allocator, err := s.newAllocator(previous)
	if err != nil {
		return err
	}
	// The format is read after the view was staged, so it covers the view's deltas.
	next := &manifest{format: initialFormat, status: previous.status, height: view.height}
	if s.hasOverlayFormat.Load() {
		next.format = overlayFormat
	}
	writer := savepointWriter{
		pageWriter: pageWriter{pages: &s.pages, pacer: &s.pacer}, allocator: allocator,
		writesOverlays: next.format == overlayFormat, keptBranches: map[reference]bool{},
	}
	maps.Copy(writer.keptBranches, previous.discardedBranches)
	writer.isAsynchronous = !s.options.HasManualSavepoints && s.pages.isDirect.Load()
	writer.defersWrites = !s.options.HasManualSavepoints && !writer.isAsynchronous
	defer writer.abandonNodes()
	root := view.root.getFirstChild()
	if err := writeTrie(&writer, &root); err != nil {
		return err
	}
	if err := writer.publishNodes(); err != nil {
		return err
	}
	next.root, next.allocationCursor, s.branchCursor = root.reference, allocator.general.cursor, allocator.branches.cursor
	next.pageUsage = pageUsage{slices.Clone(previous.livePages), previous.extraCounts}
	if next.applyChanges(writer.usageChanges); next.format == overlayFormat {
		if next.usageFile, err = previous.usageFile.storeChanges(s.fs, s.directory, &next.pageUsage, writer.usageChanges); err != nil {
			return err
		}
	}
	if err := writeManifest(s.fs, s.directory, next); err != nil {
		return err
	}
	s.retained = append(s.retained, retainedPages{s.durableMinHeight, s.getLatestHeight(), previous.livePages})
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
		s.pages.isDirect.Store(true)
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
