package state

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"

	"nerova.example/ledger/protocol/trie"
)

var errScanStopped = errors.New("scan stopped")

// scanFunc receives a node, which it must not retain, or the error of reading it.
// If it returns nil after an error, the scan skips that subtree.
type scanFunc func(prefix trie.Prefix, r reference, contents *node, err error) error

// scanGroupSize branches have at most as many children as loadNodes takes.
const scanGroupSize = maxWalkKeyCount / maxChildCount

// scanNodes visits the nodes of a subtree in preorder. It adds nothing to the
// caches, so serving a snapshot does not evict the working set.
func (f *pageFile) scanNodes(s subtree, prefix trie.Prefix, visit scanFunc) error {
	children := appendChildren(nil, s)
	reader := nodeReader{pages: f, isScanning: true}
	defer reader.releaseNodes()
	_ = reader.loadNodes(children) // visit receives the error of each node.
	return f.scanChildren(s, children, prefix, visit)
}

func appendChildren(children []pendingNode, s subtree) []pendingNode {
	children = slices.Grow(children, s.end-s.start)
	for index := s.start; index < s.end; index++ {
		children = append(children, pendingNode{child: s.branch.getChild(index), depth: s.getChildDepth(index)})
	}
	return children
}

func appendChildPrefixes(prefixes []trie.Prefix, s subtree, prefix trie.Prefix) []trie.Prefix {
	if s.isSingleChild() {
		return append(prefixes, prefix)
	}
	left, right := s.split()
	return appendChildPrefixes(appendChildPrefixes(prefixes, left, prefix.AppendBit(0)), right, prefix.AppendBit(1))
}

// getSubtree returns no children for a leaf or an unreadable branch.
func (p *pendingNode) getSubtree() subtree {
	if p.err != nil || p.child.isLeaf() {
		return subtree{}
	}
	return newSubtree(&p.node, p.depth)
}

// scanGroup holds the children of consecutive siblings.
type scanGroup struct {
	reader   nodeReader
	children []pendingNode
	loader   sync.WaitGroup
}

func (g *scanGroup) startLoading(pages *pageFile, parents []pendingNode) {
	g.reader = nodeReader{pages: pages, isScanning: true}
	for index := range parents {
		g.children = appendChildren(g.children, parents[index].getSubtree())
	}
	if len(g.children) > 0 {
		g.loader.Go(func() { _ = g.reader.loadNodes(g.children) })
	}
}

// scanChildren reads all grandchildren at once, about 10 MB, so that a scan waits for the disk
// once where it would wait for each child.
func (f *pageFile) scanChildren(s subtree, children []pendingNode, prefix trie.Prefix, visit scanFunc) error {
	groups := make([]scanGroup, (len(children)+scanGroupSize-1)/scanGroupSize)
	for index := range groups {
		groups[index].startLoading(f, children[index*scanGroupSize:min((index+1)*scanGroupSize, len(children))])
	}
	defer func() {
		for index := range groups {
			groups[index].loader.Wait()
			groups[index].reader.releaseNodes()
		}
	}()
	for index, childPrefix := range appendChildPrefixes(make([]trie.Prefix, 0, len(children)), s, prefix) {
		loaded, group := &children[index], &groups[index/scanGroupSize]
		err := visit(childPrefix, loaded.child.reference, &loaded.node, loaded.err)
		if below := loaded.getSubtree(); err == nil && below.end > 0 {
			group.loader.Wait()
			err = f.scanChildren(below, group.children[:below.end], childPrefix, visit)
			group.children = group.children[below.end:]
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Entries iterates in key order over the entries under prefix. An error ends the iteration.
func (v *View) Entries(prefix trie.Prefix) iter.Seq2[trie.Entry, error] {
	return func(yield func(trie.Entry, error) bool) {
		reader := nodeReader{pages: &v.store.pages}
		defer reader.releaseNodes()
		found, err := reader.findSubtree(v.root, prefix, nil)
		if err != nil {
			yield(trie.Entry{}, err)
			return
		}
		err = v.store.pages.scanNodes(found, prefix, func(_ trie.Prefix, r reference, contents *node, err error) error {
			if err != nil || !r.isLeaf() {
				return err
			}
			entries := contents.getEntries()
			if found.isLeaf() { // It may be above prefix.
				_, entries, _ = entries.Partition(prefix)
			}
			for entry := range slices.Clone(entries).All() {
				if !yield(entry, nil) {
					return errScanStopped
				}
			}
			return nil
		})
		if err != nil && !errors.Is(err, errScanStopped) {
			yield(trie.Entry{}, err)
		}
	}
}

// ReadChunk returns the subtree at prefix if it fits a chunk, and otherwise its
// largest leftmost subtree that does. The chunk's siblings then tell the receiver
// the hashes of the remaining subtrees, which it requests unless it has them.
func (v *View) ReadChunk(prefix trie.Prefix) (*trie.Chunk, error) {
	chunk, _, err := v.ReadPartialChunk(prefix, nil)
	return chunk, err
}

// ReadPartialChunk is ReadChunk that neither reads nor includes the leaves that are in known. It
// returns their indexes there, in key order.
func (v *View) ReadPartialChunk(prefix trie.Prefix, known []trie.KnownLeaf) (chunk *trie.Chunk, omittedIndexes []int, err error) {
	indexes := make(map[trie.KnownLeaf]int, len(known))
	for index, leaf := range known {
		indexes[leaf] = index
	}
	chunk, err = v.readChunk(&v.store.pages, prefix, func(leaf trie.KnownLeaf) bool {
		index, isKnown := indexes[leaf]
		if isKnown {
			omittedIndexes = append(omittedIndexes, index)
		}
		return isKnown
	})
	return chunk, omittedIndexes, err
}

// ReadChunkFromDisk is ReadChunk that also finds the damage in pages that are cached.
func (v *View) ReadChunkFromDisk(prefix trie.Prefix) (*trie.Chunk, error) {
	pages := &v.store.pages
	return v.readChunk(&pageFile{file: pages.file, path: pages.path, leaves: pages.leaves, branches: pages.branches, bypassesCaches: true},
		prefix, func(trie.KnownLeaf) bool { return false })
}

func (v *View) readChunk(pages *pageFile, prefix trie.Prefix, omitLeaf func(trie.KnownLeaf) bool) (*trie.Chunk, error) {
	chunk := &trie.Chunk{Prefix: prefix}
	reader := nodeReader{pages: pages}
	defer reader.releaseNodes()
	current, err := reader.findSubtree(v.root, prefix, &chunk.Siblings)
	if err != nil {
		return nil, err
	}
	if len(chunk.Siblings) < prefix.Depth {
		return nil, fmt.Errorf("state at height %d has no subtree at prefix %s", v.height, prefix)
	}
	for !current.isLeaf() {
		pageCount, err := reader.countLeafPages(current, v.store.options.maxChunkPageCount)
		if err != nil {
			return nil, err
		}
		if pageCount <= v.store.options.maxChunkPageCount {
			break
		}
		halves, err := reader.loadHalves(current)
		if err != nil {
			return nil, err
		}
		current, chunk.Prefix = halves[0], chunk.Prefix.AppendBit(0)
		chunk.Siblings = append(chunk.Siblings, halves[1].computeHash())
	}
	var leaves []pendingNode
	if _, err := reader.visitLeaves(current, chunk.Prefix, func(leaf subtree, prefix trie.Prefix) bool {
		if !omitLeaf(trie.KnownLeaf{Prefix: prefix, Hash: leaf.computeHash()}) {
			leaves = append(leaves, pendingNode{child: leaf.getFirstChild(), depth: leaf.depth})
		}
		return true
	}); err != nil {
		return nil, err
	}
	reader.isScanning = true
	for batch := range slices.Chunk(leaves, maxWalkKeyCount) {
		if err := reader.loadNodes(batch); err != nil {
			return nil, err
		}
	}
	chunk.Entries = make(trie.List, 0, len(leaves)*pageSize)
	for index := range leaves {
		chunk.Entries = append(chunk.Entries, leaves[index].getEntries()...)
	}
	return chunk, nil
}

// visitLeaves calls visit in key order until it returns false. It reads only branches.
func (r *nodeReader) visitLeaves(s subtree, prefix trie.Prefix, visit func(subtree, trie.Prefix) bool) (shouldContinue bool, err error) {
	if s.isLeaf() {
		return visit(s, prefix), nil
	}
	halves, err := r.loadHalves(s)
	shouldContinue = err == nil
	for bit := 0; bit < len(halves) && shouldContinue; bit++ {
		shouldContinue, err = r.visitLeaves(halves[bit], prefix.AppendBit(bit), visit)
	}
	return shouldContinue, err
}

// countLeafPages counts the pages of a subtree's leaves, and stops above maxCount.
func (r *nodeReader) countLeafPages(s subtree, maxCount int) (int, error) {
	pageCount := 0
	for index := s.start; index < s.end && pageCount <= maxCount; index++ {
		c, depth := s.branch.getChild(index), s.getChildDepth(index)
		if c.isLeaf() {
			pageCount += int(c.pageCount)
			continue
		}
		branch, err := r.loadNode(c, depth)
		if err != nil {
			return 0, err
		}
		branchPageCount, err := r.countLeafPages(newSubtree(branch, depth), maxCount-pageCount)
		if err != nil {
			return 0, err
		}
		pageCount += branchPageCount
	}
	return pageCount, nil
}
