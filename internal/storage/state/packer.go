package state

import (
	"cmp"
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

// packer groups trie nodes into branches from the leaves upward, as a B-tree
// does, so that branches are well filled at whatever depth the leaves are.
type packer struct {
	reader                  nodeReader
	height, savepointHeight uint64
	maxChildCount           int
	// stack holds, in key order, the children that are not yet in a branch.
	stack     []child
	pageCount int
	// packErr is the first failed read. The result is then invalid.
	packErr error
	// spiller is nil during an import. unspilled holds the dirty nodes that it has not seen.
	spiller   *spiller
	unspilled []*dirtyNode
}

// span is a trie subtree whose children are on the stack from start to the next
// span or the top.
type span struct {
	start int
	depth int
	// level is the highest level of the children.
	level uint16
	// hasShrunk is set if the subtree may now fit one leaf with its sibling.
	hasShrunk bool
	// previousBranch, if set, is likely to have most of the same children.
	previousBranch *node
}

// pushSubtree pushes the children of an unchanged subtree.
func (p *packer) pushSubtree(s subtree) span {
	result := span{start: len(p.stack), depth: s.depth}
	for index := s.start; index < s.end; index++ {
		p.stack = append(p.stack, s.branch.getChild(index))
		result.level = max(result.level, p.stack[len(p.stack)-1].level)
	}
	return result
}

// pushEntries builds the subtree of entries, reusing stripe hashes of previousLeaf.
func (p *packer) pushEntries(entries trie.List, depth int, previousLeaf *node) span {
	if !entries.FitsLeaf() {
		leftEntries, rightEntries := entries.Split(depth)
		left := p.pushEntries(leftEntries, depth+1, previousLeaf)
		return p.joinSpans(left, p.pushEntries(rightEntries, depth+1, emptyLeaf), depth)
	}
	if len(entries) == 0 {
		return p.pushChild(emptyChild, depth)
	}
	return p.pushChild(p.newDirtyLeaf(entries, previousLeaf), depth)
}

func (p *packer) pushChild(pushed child, depth int) span {
	p.stack = append(p.stack, pushed)
	return span{start: len(p.stack) - 1, depth: depth, level: pushed.level}
}

// joinSpans combines the top two spans, the halves of the inner node at depth. A
// half becomes a branch if both do not fit one, or if the other has a higher level.
func (p *packer) joinSpans(left, right span, depth int) span {
	if left.level < right.level {
		right.start = p.collapseSpan(&left, right.start)
	} else if right.level < left.level {
		p.collapseSpan(&right, len(p.stack))
	}
	if len(p.stack)-left.start > p.maxChildCount {
		p.collapseSpan(&right, len(p.stack))
		right.start = p.collapseSpan(&left, right.start)
	}
	p.stack[right.start].forkDepth = uint8(depth)
	return span{start: left.start, depth: depth, level: max(left.level, right.level)}
}

// collapseSpan replaces the span's children by one and returns the span's new end.
func (p *packer) collapseSpan(s *span, end int) int {
	branch := p.buildBranch(*s, end)
	p.stack = slices.Replace(p.stack, s.start, end, branch)
	s.level = branch.level
	return s.start + 1
}

// buildBranch returns a branch of the span's children, or its only child.
func (p *packer) buildBranch(s span, end int) child {
	children := p.stack[s.start:end]
	if len(children) == 1 {
		return children[0]
	}
	for computeBranchSize(children) > maxBranchSize {
		p.flushLongestDelta(children)
	}
	branch := encodeBranch(children)
	return p.newDirtyChild(branch, branch.hashBranch(s.depth, s.previousBranch), s.level+1)
}

// flushLongestDelta makes room in a branch that has gained children.
func (p *packer) flushLongestDelta(children []child) {
	longest := &children[0]
	for index := range children {
		if len(children[index].delta) > len(longest.delta) {
			longest = &children[index]
		}
	}
	leaf, err := p.reader.loadNode(*longest, 0) // A leaf's hash does not depend on its depth.
	if longest.delta = nil; err != nil {
		p.packErr = cmp.Or(p.packErr, err)
		return
	}
	flushed := p.newDirtyLeaf(leaf.contents, leaf)
	longest.reference, longest.dirty = flushed.reference, flushed.dirty
}

// newDirtyLeaf copies entries, and reuses the stripe hashes of previous.
func (p *packer) newDirtyLeaf(entries trie.List, previous *node) child {
	leaf := allocateNode(entries, len(entries), computeStripeHashesSize(len(entries)))
	return p.newDirtyChild(leaf, leaf.hashLeaf(previous), 0)
}

func (p *packer) newDirtyChild(staged *node, hash protocol.Hash, level uint16) child {
	dirty := &dirtyNode{height: p.height, savepointHeight: p.savepointHeight}
	dirty.node.Store(staged)
	if p.pageCount += int(staged.countPages()); p.spiller != nil {
		p.unspilled = append(p.unspilled, dirty)
	}
	return child{reference: reference{hash, extent{pageCount: staged.countPages()}, level}, dirty: dirty}
}
