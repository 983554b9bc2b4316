package state

import (
	"sync/atomic"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

// topHashCount is the length of a branch's array of inner hashes, which holds
// four levels in heap order from index 1. Lower levels are recomputed, which
// costs about five more hashes per update and saves a third of the memory.
const topHashCount = 16

// reference locates and authenticates a node. It has no pointers, so the garbage
// collector does not scan the references of a branch.
type reference struct {
	hash protocol.Hash
	// page is the first page of the node. It is unset while the node is dirty.
	page uint32
	// pageCount is 0 for an empty leaf, and exceeds 1 only for one large entry.
	pageCount uint8
	// forkDepth is the depth of the inner node that separates this child from the
	// previous one. The fork depths of a branch determine its shape.
	forkDepth uint8
	// level is 0 for a leaf. For a branch it exceeds the level of every child.
	level uint16
}

func (r *reference) isLeaf() bool { return r.level == 0 }

// node is the verified, immutable contents of a leaf or a branch.
type node struct {
	hash protocol.Hash
	// leaf holds a leaf's entries, followed within its capacity by their segment hashes.
	leaf []byte

	// references are a branch's children in key order.
	references []reference
	// dirty parallels references. It is nil in a branch that is on disk.
	dirty []*dirtyNode
	*branchIndex
}

// branchIndex is derived from a branch's references.
type branchIndex struct {
	// forkDepths repeats the references' fork depths, so that a lookup reads two
	// CPU cache lines instead of forty.
	forkDepths [maxChildCount]uint8
	topHashes  [topHashCount]protocol.Hash
}

// dirtyNode holds a node from its staging until a checkpoint has written it.
type dirtyNode struct {
	// contents becomes nil after page is set, so old views retain no written node.
	contents atomic.Pointer[node]
	page     uint32
	height   uint64
}

// child is a reference with the node that it names, if that was dirty when the
// parent was staged.
type child struct {
	reference
	dirty *dirtyNode
}

var (
	emptyLeaf  = &node{}
	emptyChild = child{reference: reference{hash: trie.ComputeLeafHash(nil)}}
)

// resolve returns the child's node if it has no page. Otherwise it sets c.page
// and returns nil.
func (c *child) resolve() *node {
	if c.pageCount == 0 {
		return emptyLeaf
	}
	if c.dirty != nil {
		if contents := c.dirty.contents.Load(); contents != nil {
			return contents
		}
		c.page = c.dirty.page
	}
	return nil
}

// newLeaf copies entries and hashes the segments that differ from previous.
func newLeaf(entries trie.List, previous *node) *node {
	segmentCount := (len(entries) + trie.SegmentSize - 1) / trie.SegmentSize
	buffer := make([]byte, len(entries)+segmentCount*protocol.HashSize)
	copy(buffer, entries)
	buffer = trie.AppendSegmentHashes(buffer[:len(entries)], entries, previous.getEntries(), previous.getSegmentHashes())
	return &node{hash: trie.CombineSegmentHashes(buffer[len(entries):]), leaf: buffer[:len(entries)]}
}

func (n *node) getEntries() trie.List { return n.leaf[:len(n.leaf):len(n.leaf)] }

func (n *node) getSegmentHashes() []byte { return n.leaf[len(n.leaf):cap(n.leaf)] }

func (n *node) getChild(index int) child {
	if n.dirty == nil {
		return child{reference: n.references[index]}
	}
	return child{n.references[index], n.dirty[index]}
}

// estimateBranchSize returns the bytes that caching a branch retains.
func (n *node) estimateBranchSize() int64 {
	const overheadSize = 256
	return int64(overheadSize + topHashCount*protocol.HashSize + len(n.references)*referenceSize)
}
