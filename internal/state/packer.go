package state

import (
	"slices"

	"nerova.example/ledger/protocol/trie"
)

// packer groups trie nodes into branches from the leaves upward, as a B-tree
// does, so that branches are well filled at whatever depth the leaves are.
type packer struct {
	height        uint64
	maxChildCount int
	// stack holds, in key order, the children that are not yet in a branch.
	stack     []child
	pageCount int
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
		result.level = max(result.level, s.branch.references[index].level)
	}
	return result
}

// pushEntries builds the subtree of entries, reusing segment hashes of previousLeaf.
func (p *packer) pushEntries(entries trie.List, depth int, previousLeaf *node) span {
	if !entries.FitsLeaf() {
		leftEntries, rightEntries := entries.Split(depth)
		left := p.pushEntries(leftEntries, depth+1, previousLeaf)
		return p.joinSpans(left, p.pushEntries(rightEntries, depth+1, emptyLeaf), depth)
	}
	pushed := emptyChild
	if len(entries) > 0 {
		pushed = p.newDirtyChild(newLeaf(entries, previousLeaf), countLeafPages(entries), 0)
	}
	p.stack = append(p.stack, pushed)
	return span{start: len(p.stack) - 1, depth: depth}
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
	references, dirty := make([]reference, len(children)), make([]*dirtyNode, len(children))
	for index := range children {
		references[index], dirty[index] = children[index].reference, children[index].dirty
	}
	references[0].forkDepth = 0 // The first child has no predecessor.
	return p.newDirtyChild(newBranch(references, dirty, s.depth, s.previousBranch), 1, s.level+1)
}

func (p *packer) newDirtyChild(contents *node, pageCount uint8, level uint16) child {
	dirty := &dirtyNode{height: p.height}
	dirty.contents.Store(contents)
	p.pageCount += int(pageCount)
	return child{reference{hash: contents.hash, pageCount: pageCount, level: level}, dirty}
}
