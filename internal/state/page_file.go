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
	pending := pendingNode{child: c, position: at}
	if f.readNodes([]*pendingNode{&pending}); pending.err == nil {
		f.cacheNode(&c.reference, at, pending.contents)
	}
	return pending.contents, pending.err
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

// pendingNode is a child whose node is being loaded.
type pendingNode struct {
	child    child
	position position
	// contents and err are both nil until the node is found in memory or read.
	contents *node
	err      error
}

func (f *pageFile) findPendingNode(c child, at position) pendingNode {
	pending := pendingNode{child: c, position: at}
	pending.contents = f.findNode(&pending.child, at)
	return pending
}

// readNodes reads nodes concurrently and verifies them, bypassing the caches.
func (f *pageFile) readNodes(nodes []*pendingNode) {
	requests := make([]vfs.Request, len(nodes))
	for index, pending := range nodes {
		requests[index] = vfs.Request{Buffer: acquireBuffer(pending.child.pageCount), Offset: int64(pending.child.page) * pageSize}
		f.readPageCount.Add(uint64(pending.child.pageCount))
	}
	vfs.ReadBatch(f.file, requests)
	for index, pending := range nodes {
		pending.contents, pending.err = f.decodeRead(requests[index], &pending.child.reference, pending.position.depth)
		releaseBuffer(requests[index].Buffer)
	}
}

func (f *pageFile) decodeRead(read vfs.Request, r *reference, depth int) (*node, error) {
	if err := read.Err; err != nil {
		// A truncated file and an unreadable sector need the same repair as a wrong hash.
		if errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO) {
			err = fmt.Errorf("%w: %w", ErrCorrupt, err)
		}
		return nil, fmt.Errorf("read page %d of %s: %w", r.page, f.path, err)
	}
	decoded, err := decodePages(read.Buffer, r, depth)
	if err != nil {
		return nil, fmt.Errorf("%w: page %d of %s: %w", ErrCorrupt, r.page, f.path, err)
	}
	return decoded, nil
}

var pageBuffers = sync.Pool{New: func() any { return (*[pageSize]byte)(vfs.NewAlignedBuffer(pageSize)) }}

func acquireBuffer(pageCount uint8) []byte {
	if pageCount > 1 {
		return vfs.NewAlignedBuffer(int(pageCount) * pageSize)
	}
	buffer, _ := pageBuffers.Get().(*[pageSize]byte)
	return buffer[:]
}

func releaseBuffer(buffer []byte) {
	if len(buffer) == pageSize {
		pageBuffers.Put((*[pageSize]byte)(buffer))
	}
}
