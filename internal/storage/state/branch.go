package state

import (
	"fmt"

	"nerova.example/ledger/internal/platform/vfs/checksum"
	"nerova.example/ledger/protocol"
)

// A branch is used in its encoding: the child count, then the fork depths, the
// delta sizes, the references and the deltas of all children. A lookup therefore
// reads two CPU cache lines of fork depths and one reference.
const (
	maxBranchSize = pageSize - pageHeaderSize - checksum.Size
	// childSize is the size of a child without a delta.
	childSize = 1 + 1 + referenceSize
	// maxChildCount leaves over a quarter of every branch for deltas.
	maxChildCount = 72

	// topHashCount is the length of a branch's array of inner hashes, which holds
	// four levels in heap order from index 1. Lower levels are recomputed, which is
	// as fast as copying a fifth level and lets the branches of 400 GB fit 10 GiB.
	topHashCount  = 16
	topHashesSize = topHashCount * protocol.HashSize
)

func (n *node) countChildren() int { return int(n.contents[0]) }

func (n *node) getForkDepths() []uint8 { return n.contents[1:][:n.contents[0]] }

func (n *node) getDeltaSizes() []uint8 { return n.contents[1+n.countChildren():][:n.contents[0]] }

func (n *node) getReference(index int) *encodedReference {
	return (*encodedReference)(n.contents[1+2*n.countChildren()+index*referenceSize:])
}

func (n *node) getReferences(children childRange) []byte {
	return n.contents[1+2*n.countChildren():][children.start*referenceSize : children.end*referenceSize]
}

func (n *node) getTopHash(heapIndex int) *protocol.Hash {
	return (*protocol.Hash)(n.hashes[heapIndex*protocol.HashSize:])
}

// locateDelta returns the offset in contents of the delta of the child at index.
func (n *node) locateDelta(index int) int {
	offset := 1 + n.countChildren()*childSize
	for _, size := range n.getDeltaSizes()[:index] {
		offset += int(size)
	}
	return offset
}

func (n *node) getDirty(index int) *dirtyNode {
	if n.dirty == nil {
		return nil
	}
	return n.dirty[index]
}

// getChild returns a child whose delta aliases the branch.
func (n *node) getChild(index int) child {
	c := child{reference: n.getReference(index).decode(), forkDepth: n.getForkDepths()[index], dirty: n.getDirty(index)}
	if size := n.getDeltaSizes()[index]; size > 0 {
		c.delta = n.contents[n.locateDelta(index):][:size:size]
	}
	return c
}

// setChild stores all of c but its fork depth and the bytes of its delta.
func (n *node) setChild(index int, c *child) {
	n.getReference(index).encode(&c.reference)
	n.getDeltaSizes()[index] = uint8(len(c.delta))
	if n.dirty == nil && c.dirty != nil {
		n.dirty = make([]*dirtyNode, n.countChildren())
	}
	if n.dirty != nil {
		n.dirty[index] = c.dirty
	}
}

func computeBranchSize(children []child) int {
	size := 1
	for index := range children {
		size += childSize + len(children[index].delta)
	}
	return size
}

// encodeBranch returns a branch whose top hashes are not computed yet.
func encodeBranch(children []child) *node {
	branch := new(node)
	branch.encodeChildren(children)
	branch.getForkDepths()[0] = 0 // The first child has no predecessor.
	return branch
}

func (n *node) encodeChildren(children []child) {
	*n = *allocateNode(nil, computeBranchSize(children), topHashesSize)
	n.contents = append(n.contents, uint8(len(children)))[:1+len(children)*childSize]
	for index := range children {
		n.setChild(index, &children[index])
		n.getForkDepths()[index] = children[index].forkDepth
		n.contents = append(n.contents, children[index].delta...)
	}
}

// validateBranch returns an error unless the other methods may be called.
func (n *node) validateBranch() error {
	if len(n.contents) == 0 || n.countChildren() < 2 || n.countChildren() > maxChildCount {
		return fmt.Errorf("child count is not between 2 and %d", maxChildCount)
	}
	if size := len(n.contents); size <= n.countChildren()*childSize || size != n.locateDelta(n.countChildren()) {
		return fmt.Errorf("branch of %d bytes does not match its child count and delta sizes", size)
	}
	return nil
}
