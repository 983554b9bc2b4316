package state

import (
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"syscall"

	"nerova.example/ledger/internal/platform/prefetch"
	"nerova.example/ledger/internal/platform/vfs"
)

// pageFile has two caches, so that leaves never evict branches.
type pageFile struct {
	file             vfs.File
	path             string
	leaves, branches *nodeCache
	// bypassesCaches uses the caches only for empty frames, so every written node is read from file.
	bypassesCaches bool
	// isDirect is set once file bypasses the page cache, which until then shares concurrent reads.
	isDirect atomic.Bool
	reads    readsInFlight

	readPageCount    atomic.Uint64
	writtenPageCount atomic.Uint64
	writeCallCount   atomic.Uint64
}

func (f *pageFile) getCache(r *reference) *nodeCache {
	if r.isLeaf() {
		return f.leaves
	}
	return f.branches
}

// pendingNode is a child whose node is being loaded.
type pendingNode struct {
	child child
	depth int
	pinnedNode
	// unwritten is the result of child.loadUnwritten. If that is a patch, it moves to patch, and node is its base.
	unwritten, patch *node
	// ancestorCount patches lie between the base and patch.
	ancestorCount int
	err           error
	// isRead is set once the node has its contents or its error, even without a frame.
	isClaimed, isRead bool
}

// isOnHeap reports whether the node is used where Stage built it.
func (p *pendingNode) isOnHeap() bool { return p.unwritten != nil && len(p.child.delta) == 0 }

func (p *pendingNode) isMissing() bool { return p.frame == 0 && !p.isRead && !p.isOnHeap() }

// nodeReader loads verified nodes for one goroutine. They, and the deltas of their
// children, are valid until releaseNodes.
type nodeReader struct {
	pages *pageFile
	// isScanning keeps read nodes out of the caches.
	isScanning bool
	// keepsPatches leaves a patch apart from its base, which saves a copy of the branch.
	keepsPatches bool
	// staged is nil unless the nodes belong to an uncommitted update.
	staged  *changeIndex
	batches [][]pendingNode
	// holdsSpilledNodes is set if batches has heap copies that only this reader retains.
	holdsSpilledNodes bool

	committed        []pinnedNode
	selected         []*pinnedNode
	claimed, missing []*pendingNode
	requests         []vfs.Request
	// overlaid holds the missing branches whose first page has an overlay, and lastOverlays those overlays.
	overlaid     []overlaidBranch
	lastOverlays []byte
}

// loadNodes reads concurrently the nodes that are not in memory. It sets the error
// of each node and returns the first.
func (r *nodeReader) loadNodes(nodes []pendingNode) (err error) {
	r.batches = append(r.batches, nodes)
	for index := range nodes {
		pending := &nodes[index]
		pending.unwritten, pending.err = pending.child.loadUnwritten()
		r.holdsSpilledNodes = r.holdsSpilledNodes || pending.unwritten != nil && pending.unwritten.spilled != nil
		if pending.unwritten.isPatch() {
			pending.selectBase()
		} else if pending.isOnHeap() {
			pending.node = *pending.unwritten
		}
		pending.key, pending.isRead = pending.child.getCacheKey(), pending.err != nil
	}
	if !r.pages.bypassesCaches {
		r.applyToCaches(nodes, (*pendingNode).isMissing, (*nodeCache).pinCached)
	}
	if r.staged != nil {
		r.restoreStagedLeaves(nodes)
	}
	if r.cachesReads() && r.pages.isDirect.Load() {
		r.loadShared(nodes)
	}
	r.loadSelected(nodes, (*pendingNode).isMissing)
	for index := range nodes {
		if nodes[index].patch != nil {
			nodes[index].finishPatch(!r.keepsPatches)
		}
		if err == nil {
			err = nodes[index].err
		}
	}
	return err
}

func (r *nodeReader) cachesReads() bool { return !r.isScanning && !r.pages.bypassesCaches }

func appendSelected(selected []*pendingNode, nodes []pendingNode, isSelected func(*pendingNode) bool) []*pendingNode {
	for index := range nodes {
		if isSelected(&nodes[index]) {
			selected = append(selected, &nodes[index])
		}
	}
	return selected
}

// loadSelected reads, verifies and caches missing nodes.
func (r *nodeReader) loadSelected(nodes []pendingNode, isSelected func(*pendingNode) bool) {
	if r.missing = appendSelected(r.missing[:0], nodes, isSelected); len(r.missing) == 0 {
		return
	}
	r.applyToCaches(nodes, func(p *pendingNode) bool { return isSelected(p) && p.child.pageCount == 1 }, (*nodeCache).pinEmpty)
	r.readMissing()
	r.assembleBranches()
	r.verifyMissing()
	r.applyToCaches(nodes, func(p *pendingNode) bool { return p.shouldInsert }, (*nodeCache).insertPinned)
}

// applyToCaches calls operation once for each cache with its selected nodes.
func (r *nodeReader) applyToCaches(nodes []pendingNode, isSelected func(*pendingNode) bool, operation func(*nodeCache, []*pinnedNode)) {
	for _, cache := range [...]*nodeCache{r.pages.leaves, r.pages.branches} {
		r.selected = r.selected[:0]
		for index := range nodes {
			if pending := &nodes[index]; r.pages.getCache(&pending.child.reference) == cache && isSelected(pending) {
				r.selected = append(r.selected, &pending.pinnedNode)
			}
		}
		if len(r.selected) > 0 {
			operation(cache, r.selected)
		}
	}
}

// readMissing sets the contents or the error of each missing node.
func (r *nodeReader) readMissing() {
	for _, pending := range r.missing {
		if pending.unwritten != nil {
			continue
		}
		if pending.child.pageCount > 1 {
			pending.contents = vfs.NewAlignedBuffer(int(pending.child.pageCount) * pageSize)
		}
		r.addRequest(pending.contents, pending.child.page)
	}
	requests := r.completeRequests()
	for _, pending := range r.missing {
		if pending.unwritten != nil {
			pending.fillPage(pending.unwritten)
			continue
		}
		if pending.contents, pending.err = r.pages.unwrapRead(&requests[0], pending.child.isLeaf()); pending.err == nil && !pending.child.isLeaf() {
			r.beginBranch(pending, requests[0].Buffer)
		}
		requests[0], requests = vfs.Request{}, requests[1:]
	}
}

func (r *nodeReader) addRequest(buffer []byte, page uint32) {
	r.requests = append(r.requests, vfs.Request{Buffer: buffer, Offset: int64(page) * pageSize})
}

// completeRequests returns the added requests, which are valid until the next addRequest.
func (r *nodeReader) completeRequests() (completed []vfs.Request) {
	size := 0
	for _, request := range r.requests {
		size += len(request.Buffer)
	}
	r.pages.readPageCount.Add(uint64(size / pageSize))
	vfs.ReadBatch(r.pages.file, r.requests)
	completed, r.requests = r.requests, r.requests[:0]
	return completed
}

// verifyGroupSize pages stay in the L2 cache from their first access until they are hashed.
const verifyGroupSize = 32

func (r *nodeReader) verifyMissing() {
	v, _ := idleVerifiers.Get().(*verifier)
	defer idleVerifiers.Put(v)
	for index, pending := range r.missing {
		if index+1 < len(r.missing) {
			prefetch.Bytes(r.missing[index+1].child.delta)
			prefetch.Bytes(r.missing[index+1].contents)
		}
		if pending.err == nil {
			pending.err = r.pages.reportCorruption(pending.child.page, v.addNode(pending))
		}
		if index%verifyGroupSize == verifyGroupSize-1 {
			v.computeHashes()
		}
	}
	v.computeHashes()
	for _, pending := range r.missing {
		if pending.err == nil {
			pending.err = r.pages.reportCorruption(pending.child.page, pending.checkHash())
		}
		pending.isRead, pending.shouldInsert = true, pending.err == nil && r.cachesReads()
	}
}

func (f *pageFile) unwrapRead(request *vfs.Request, isLeaf bool) (contents []byte, err error) {
	page := uint32(request.Offset / pageSize)
	if err := request.Err; err != nil {
		// A truncated file and an unreadable sector need the same repair as a wrong hash.
		if errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO) {
			err = fmt.Errorf("%w: %w", ErrCorrupt, err)
		}
		return nil, fmt.Errorf("read page %d of %s: %w", page, f.path, err)
	}
	contents, err = unwrapPages(request.Buffer, isLeaf)
	return contents, f.reportCorruption(page, err)
}

// reportCorruption returns nil if cause is nil.
func (f *pageFile) reportCorruption(page uint32, cause error) error {
	if cause == nil {
		return nil
	}
	return fmt.Errorf("%w: page %d of %s: %w", ErrCorrupt, page, f.path, cause)
}

// releaseNodes invalidates every loaded node.
func (r *nodeReader) releaseNodes() {
	for _, nodes := range r.batches {
		r.applyToCaches(nodes, func(p *pendingNode) bool { return p.frame != 0 }, (*nodeCache).unpinNodes)
		clear(nodes)
	}
	r.batches, r.holdsSpilledNodes = r.batches[:0], false
}

func (r *nodeReader) loadNode(c child, depth int) (*node, error) {
	nodes := []pendingNode{{child: c, depth: depth}}
	if err := r.loadNodes(nodes); err != nil {
		return nil, err
	}
	return &nodes[0].node, nil
}

// loadOnlyChild is loadNode for a subtree of one child.
func (r *nodeReader) loadOnlyChild(s subtree) (*node, error) {
	return r.loadNode(s.getFirstChild(), s.depth)
}

// loadHalves returns the two children of an inner node of the trie.
func (r *nodeReader) loadHalves(s subtree) ([2]subtree, error) {
	if s.isSingleChild() {
		branch, err := r.loadOnlyChild(s)
		if err != nil {
			return [2]subtree{}, err
		}
		s = newSubtree(branch, s.depth)
	}
	left, right := s.split()
	return [2]subtree{left, right}, nil
}
