package state

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"syscall"

	"nerova.example/ledger/internal/vfs"
)

// pageFile reads verified nodes through two caches, so that leaves never evict
// branches. A checkpoint replaces the cached node of every page that it writes.
type pageFile struct {
	file     vfs.File
	path     string
	leaves   leafCache
	branches branchCache

	readPageCount    atomic.Uint64
	writtenPageCount atomic.Uint64
	writeCallCount   atomic.Uint64
}

var pageBuffers = sync.Pool{New: func() any { return new([pageSize]byte) }}

// findNode returns the child's node if it is in memory. Otherwise it sets c.page
// and returns nil.
func (f *pageFile) findNode(c *child, at position) *node {
	found := c.resolve()
	switch {
	case found != nil:
		return found
	case c.isLeaf():
		found = f.leaves.findLeaf(cacheKey{at.keyHead, c.page})
	default:
		found = f.branches.findBranch(c.page)
	}
	// A reader of an old view may have cached the previous contents of the page.
	if found == nil || found.hash != c.hash {
		return nil
	}
	return found
}

func (f *pageFile) cacheNode(r *reference, at position, contents *node) {
	if r.isLeaf() {
		f.leaves.insertLeaf(cacheKey{at.keyHead, r.page}, contents)
	} else {
		f.branches.insertBranch(r.page, contents)
	}
}

// loadNode returns the child's node, which it reads and caches if necessary.
func (f *pageFile) loadNode(c child, at position) (*node, error) {
	if found := f.findNode(&c, at); found != nil {
		return found, nil
	}
	loaded, err := f.readNode(&c.reference, at.depth)
	if err == nil {
		f.cacheNode(&c.reference, at, loaded)
	}
	return loaded, err
}

// loadOnlyChild is loadNode for a subtree of one child.
func (f *pageFile) loadOnlyChild(s subtree) (*node, error) {
	return f.loadNode(s.getFirstChild(), s.position)
}

// loadHalves returns the two children of an inner node of the trie.
func (f *pageFile) loadHalves(s subtree) ([2]subtree, error) {
	if s.isSingleChild() {
		branch, err := f.loadOnlyChild(s)
		if err != nil {
			return [2]subtree{}, err
		}
		s = newSubtree(branch, s.position)
	}
	return s.split(), nil
}

// startRead asks the operating system to read the pages without waiting, which
// gives the disk a deep queue without a thread per request.
func (f *pageFile) startRead(page, pageCount uint32) {
	if pageCount > 0 {
		f.file.Advise(int64(page)*pageSize, int64(pageCount)*pageSize, vfs.AdviseWillNeed)
	}
}

// readNode reads and verifies a node, bypassing the caches.
func (f *pageFile) readNode(r *reference, depth int) (*node, error) {
	buffer, _ := pageBuffers.Get().(*[pageSize]byte)
	defer pageBuffers.Put(buffer)
	pages := buffer[:]
	if r.pageCount > 1 {
		pages = make([]byte, int(r.pageCount)*pageSize)
	}
	f.readPageCount.Add(uint64(r.pageCount))
	if size, err := f.file.ReadAt(pages, int64(r.page)*pageSize); size < len(pages) {
		// A truncated file and an unreadable sector need the same repair as a wrong hash.
		if errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO) {
			err = fmt.Errorf("%w: %w", ErrCorrupt, err)
		}
		return nil, fmt.Errorf("read page %d of %s: %w", r.page, f.path, err)
	}
	decoded, err := decodePages(pages, r, depth)
	if err != nil {
		return nil, fmt.Errorf("%w: page %d of %s: %w", ErrCorrupt, r.page, f.path, err)
	}
	return decoded, nil
}

const (
	// maxWriteSize bounds one write of consecutive pages.
	maxWriteSize = 1 << 20
	// A checkpoint syncs after this many bytes or writes. That keeps the disk's
	// queue short, so the fsync of a vote never waits behind a whole checkpoint.
	maxUnsyncedSize       = 8 << 20
	maxUnsyncedWriteCount = 512
)

// pageWriter coalesces the writes of consecutive pages.
type pageWriter struct {
	pages     *pageFile
	pacer     *pacer
	buffer    []byte
	firstPage uint32

	unsyncedSize       int
	unsyncedWriteCount int
}

func (w *pageWriter) writeNode(page uint32, n *node) error {
	if page != w.firstPage+uint32(len(w.buffer)/pageSize) || len(w.buffer) >= maxWriteSize {
		if err := w.flushBuffer(); err != nil {
			return err
		}
		w.firstPage = page
	}
	w.buffer = appendPages(w.buffer, n)
	return nil
}

func (w *pageWriter) flushBuffer() error {
	if len(w.buffer) == 0 {
		return nil
	}
	w.pacer.waitForBatches()
	if _, err := w.pages.file.WriteAt(w.buffer, int64(w.firstPage)*pageSize); err != nil {
		return err
	}
	w.pages.writtenPageCount.Add(uint64(len(w.buffer) / pageSize))
	w.pages.writeCallCount.Add(1)
	w.unsyncedSize += len(w.buffer)
	w.unsyncedWriteCount++
	w.buffer = w.buffer[:0]
	return nil
}

func (w *pageWriter) isSyncDue() bool {
	return w.unsyncedSize >= maxUnsyncedSize || w.unsyncedWriteCount >= maxUnsyncedWriteCount
}

func (w *pageWriter) syncPages() error {
	if err := w.flushBuffer(); err != nil || w.unsyncedSize == 0 {
		return err
	}
	w.unsyncedSize, w.unsyncedWriteCount = 0, 0
	return w.pages.file.Sync()
}
