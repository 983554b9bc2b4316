package state

import (
	"bytes"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

// subtree is a node of the binary trie, as a range of one branch's children.
type subtree struct {
	branch *node
	childRange
	// heapIndex is the index among the top hashes, or topHashCount below those levels.
	heapIndex int
	depth     int
}

// childRange is a struct of its own because the compiler keeps only structs of up
// to four fields in registers.
type childRange struct{ start, end int }

func newSubtree(branch *node, depth int) subtree {
	return subtree{branch, childRange{0, branch.countChildren()}, 1, depth}
}

// newRootSubtree wraps the root, which has no parent, in a branch of its own.
func newRootSubtree(root child) subtree { return newSubtree(encodeBranch([]child{root}), 0) }

func (s subtree) isSingleChild() bool { return s.end-s.start == 1 }

func (s subtree) isLeaf() bool {
	return s.isSingleChild() && s.branch.getReference(s.start).getLevel() == 0
}

func (s subtree) getFirstChild() child { return s.branch.getChild(s.start) }

// findFork returns the first child of the right half of the children from start to end, which fork at depth.
func findFork(forkDepths []uint8, start, end, depth int) int {
	// A corrupt branch may lack the fork. Any split then leads to a hash mismatch.
	return start + 1 + max(0, bytes.IndexByte(forkDepths[start+1:end], uint8(depth)))
}

// split returns the halves of a subtree of several children.
func (s subtree) split() (left, right subtree) {
	middle := findFork(s.branch.getForkDepths(), s.start, s.end, s.depth)
	return subtree{s.branch, childRange{s.start, middle}, min(2*s.heapIndex, topHashCount), s.depth + 1},
		subtree{s.branch, childRange{middle, s.end}, min(2*s.heapIndex+1, topHashCount), s.depth + 1}
}

// getChildDepth returns the depth of the branch's child at index, whose parent is
// the deeper of the forks on its two sides.
func (s subtree) getChildDepth(index int) int {
	depth, forkDepths := s.depth, s.branch.getForkDepths()
	for _, forkDepth := range forkDepths[max(index, s.start+1):min(index+2, s.end)] {
		depth = max(depth, int(forkDepth)+1)
	}
	return depth
}

func (s subtree) computeHash() protocol.Hash {
	switch {
	case s.isSingleChild():
		return *s.branch.getReference(s.start).getHash()
	case s.heapIndex < topHashCount:
		return *s.branch.getTopHash(s.heapIndex)
	}
	left, right := s.split()
	return trie.ComputeNodeHash(left.computeHash(), right.computeHash())
}

// hashBranch computes the top hashes and returns the first. It reuses those of
// previous, which may be nil, where the children are equal.
func (n *node) hashBranch(depth int, previous *node) protocol.Hash {
	var previousSubtree subtree
	if previous != nil {
		copy(n.hashes, previous.hashes)
		previousSubtree = newSubtree(previous, depth)
	}
	return newSubtree(n, depth).updateTopHashes(previousSubtree)
}

func (s subtree) updateTopHashes(previous subtree) protocol.Hash {
	if s.isSingleChild() || s.heapIndex == topHashCount {
		return s.computeHash()
	}
	var previousLeft, previousRight subtree
	if previous.end-previous.start > 1 {
		if s.hasSameChildren(previous) {
			return s.computeHash()
		}
		previousLeft, previousRight = previous.split()
	}
	left, right := s.split()
	hash := trie.ComputeNodeHash(left.updateTopHashes(previousLeft), right.updateTopHashes(previousRight))
	*s.branch.getTopHash(s.heapIndex) = hash
	return hash
}

func (s subtree) hasSameChildren(other subtree) bool {
	return bytes.Equal(s.branch.getReferences(s.childRange), other.branch.getReferences(other.childRange)) &&
		bytes.Equal(s.branch.getForkDepths()[s.start+1:s.end], other.branch.getForkDepths()[other.start+1:other.end])
}
