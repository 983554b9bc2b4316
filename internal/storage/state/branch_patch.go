package state

import "bytes"

// A patch is a dirty branch that holds only its top hashes and the children that differ from
// a stored version, its base. In a large state a block changes about one child of each branch that
// it touches, so whole copies would be most of the heap. See journal/branch-patches.md.
//
// The contents of a patch encode those children like a branch, with each one's index as its fork depth.
const (
	maxPatchChildCount    = 12
	maxPatchAncestorCount = 7
)

// patchHeader describes the branch of a patch.
type patchHeader struct {
	// base was the newest stored version when the patch was staged.
	base        reference
	depth, size int32
	// ancestors holds the patches of the heights in between, newest first.
	ancestors [maxPatchAncestorCount]*dirtyNode
}

// replacedChild is a child whose forkDepth holds its index in its branch.
type replacedChild = child

// isPatch may be called on nil.
func (n *node) isPatch() bool { return n != nil && n.patchHeader != nil }

// findBase returns the newest stored version of a patch's branch. Older ones may have been
// freed. The patch applies to it whichever it is, because a patch replaces whole children.
func (h *patchHeader) findBase() (base reference, ancestorCount int) {
	for _, ancestor := range &h.ancestors {
		if ancestor == nil {
			break
		} else if ancestor.node.Load() == nil {
			return reference{ancestor.hash, extent{ancestor.page, 1}, h.base.level}, ancestorCount
		}
		ancestorCount++
	}
	return h.base, ancestorCount
}

// newPatch returns the successor of previous at height, without its top hashes.
func newPatch(previous *pendingNode, height uint64, replaced []replacedChild, size int) *node {
	created := &struct { // One allocation saves a CPU cache miss in every lookup.
		node
		header patchHeader
	}{header: patchHeader{
		base: reference{previous.key.hash, extent{previous.key.page, 1}, previous.child.level}, depth: int32(previous.depth), size: int32(size),
	}}
	created.encodeChildren(replaced)
	if created.patchHeader = &created.header; previous.patch != nil {
		ancestors := created.header.ancestors[:]
		if previous.child.dirty.height != height { // No savepoint writes an earlier part of the same height.
			ancestors[0], ancestors = previous.child.dirty, ancestors[1:]
		}
		copy(ancestors, previous.patch.patchHeader.ancestors[:previous.ancestorCount])
	}
	return &created.node
}

// findReplaced returns the position in a patch of the branch's child at index, or -1.
func (n *node) findReplaced(index int) int { return bytes.IndexByte(n.getForkDepths(), uint8(index)) }

func (n *node) appendChildren(children []child) []child {
	for index := range n.countChildren() {
		children = append(children, n.getChild(index))
	}
	return children
}

// replaceChildren sets the contents of n to those of base with replaced, which is in order.
func (n *node) replaceChildren(base *node, replaced []replacedChild) {
	copiedSize, deltaSizes, childIndex := base.locateDelta(0), base.getDeltaSizes(), 0
	n.contents = append(n.contents[:0], base.contents[:copiedSize]...)
	for position := range replaced {
		offset, next := copiedSize, &replaced[position]
		for ; childIndex < int(next.forkDepth); childIndex++ {
			offset += int(deltaSizes[childIndex])
		}
		n.setChild(childIndex, next)
		n.contents = append(append(n.contents, base.contents[copiedSize:offset]...), next.delta...)
		copiedSize, childIndex = offset+int(deltaSizes[childIndex]), childIndex+1
	}
	n.contents = append(n.contents, base.contents[copiedSize:]...)
}

// hasStoredChild reports whether a stored branch already has the page and the delta of c.
func (n *node) hasStoredChild(c replacedChild) bool {
	stored := n.getChild(int(c.forkDepth))
	return c.findUnwritten() == nil && c.reference == stored.reference && bytes.Equal(c.delta, stored.delta)
}

// selectBase makes a pending patch load its base.
func (p *pendingNode) selectBase() {
	p.patch, p.unwritten = p.unwritten, nil
	p.child.reference, p.ancestorCount = p.patch.patchHeader.findBase()
}

// finishPatch reverses selectBase once the base is loaded.
func (p *pendingNode) finishPatch(shouldApply bool) {
	p.child.hash, p.child.page = *p.patch.getTopHash(1), 0
	if shouldApply && p.err == nil {
		whole := allocateNode(nil, p.getBranchSize(), topHashesSize)
		whole.replaceChildren(&p.node, p.patch.appendChildren(nil))
		copy(whole.hashes, p.patch.hashes)
		p.node, p.patch = *whole, nil
	}
}

// getChild is node.getChild for a branch that may have a patch.
func (p *pendingNode) getChild(index int) child {
	if p.patch != nil {
		if position := p.patch.findReplaced(index); position >= 0 {
			replaced := p.patch.getChild(position)
			replaced.forkDepth = p.getForkDepths()[index]
			return replaced
		}
	}
	return p.node.getChild(index)
}

func (p *pendingNode) getBranchSize() int {
	if p.patch != nil {
		return int(p.patch.patchHeader.size)
	}
	return len(p.contents)
}

func (p *pendingNode) getTopHashes() []byte {
	if p.patch != nil {
		return p.patch.hashes
	}
	return p.hashes
}
