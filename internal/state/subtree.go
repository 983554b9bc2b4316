package state

import (
	"bytes"
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

// position locates a subtree in the trie.
type position struct {
	depth int
	// keyHead is the first 32 bits of the subtree's prefix.
	keyHead uint32
}

func (p position) appendBit(bit uint32) position {
	return position{p.depth + 1, p.keyHead | bit<<31>>p.depth}
}

// subtree is a node of the binary trie, as a range of one branch's children.
type subtree struct {
	branch     *node
	start, end int
	// heapIndex is the index in branch.topHashes, or topHashCount below those levels.
	heapIndex int
	position
}

func newSubtree(branch *node, at position) subtree {
	return subtree{branch: branch, end: len(branch.references), heapIndex: 1, position: at}
}

// newRootSubtree wraps the root, which has no parent, in a branch of its own.
func newRootSubtree(root child) subtree {
	return newSubtree(&node{references: []reference{root.reference}, dirty: []*dirtyNode{root.dirty}}, position{})
}

func (s subtree) isSingleChild() bool { return s.end-s.start == 1 }

func (s subtree) isLeaf() bool { return s.isSingleChild() && s.branch.references[s.start].isLeaf() }

func (s subtree) getFirstChild() child { return s.branch.getChild(s.start) }

func (s subtree) getReferences() []reference { return s.branch.references[s.start:s.end] }

// findMiddle returns the index of the first child of the right half.
func (s subtree) findMiddle() int {
	// A corrupt branch may lack the fork. Any split then leads to a hash mismatch.
	return s.start + 1 + max(0, bytes.IndexByte(s.branch.forkDepths[s.start+1:s.end], uint8(s.depth)))
}

// split returns the halves of a subtree of several children, indexed by key bit.
func (s subtree) split() [2]subtree {
	middle := s.findMiddle()
	return [2]subtree{
		{s.branch, s.start, middle, min(2*s.heapIndex, topHashCount), s.appendBit(0)},
		{s.branch, middle, s.end, min(2*s.heapIndex+1, topHashCount), s.appendBit(1)},
	}
}

// locateChild returns the position of the branch's child at index.
func (s subtree) locateChild(index int) position {
	for s.end-s.start > 1 {
		if middle := s.findMiddle(); index < middle {
			s.end, s.position = middle, s.appendBit(0)
		} else {
			s.start, s.position = middle, s.appendBit(1)
		}
	}
	return s.position
}

// iterateChildren yields the children and their positions in key order.
func (s subtree) iterateChildren(yield func(child, position) bool) {
	for index := s.start; index < s.end; index++ {
		if !yield(s.branch.getChild(index), s.locateChild(index)) {
			return
		}
	}
}

func (s subtree) computeHash() protocol.Hash {
	switch {
	case s.isSingleChild():
		return s.branch.references[s.start].hash
	case s.heapIndex < topHashCount:
		return s.branch.topHashes[s.heapIndex]
	}
	halves := s.split()
	return trie.ComputeNodeHash(halves[0].computeHash(), halves[1].computeHash())
}

// newBranch returns a branch of at least two children. It reuses the hashes of
// previous, which may be nil, where the children are equal.
func newBranch(references []reference, dirty []*dirtyNode, depth int, previous *node) *node {
	branch := &node{references: references, dirty: dirty, branchIndex: &branchIndex{}}
	for index := range references {
		branch.forkDepths[index] = references[index].forkDepth
	}
	var previousSubtree subtree
	if previous != nil {
		branch.topHashes, previousSubtree = previous.topHashes, newSubtree(previous, position{depth: depth})
	}
	branch.hash = newSubtree(branch, position{depth: depth}).updateTopHashes(previousSubtree)
	return branch
}

func (s subtree) updateTopHashes(previous subtree) protocol.Hash {
	if s.isSingleChild() || s.heapIndex == topHashCount {
		return s.computeHash()
	}
	var previousHalves [2]subtree
	if previous.end-previous.start > 1 {
		if slices.Equal(s.getReferences(), previous.getReferences()) {
			return s.computeHash()
		}
		previousHalves = previous.split()
	}
	halves := s.split()
	hash := trie.ComputeNodeHash(halves[0].updateTopHashes(previousHalves[0]), halves[1].updateTopHashes(previousHalves[1]))
	s.branch.topHashes[s.heapIndex] = hash
	return hash
}
