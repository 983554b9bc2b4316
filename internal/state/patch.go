package state

import (
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

// maxPatchWriteCount bounds the work that is repeated when a patch does not apply.
const maxPatchWriteCount = 48

// patchBranch stages the usual edit of a branch of leaves, in which no leaf splits
// or shrinks. It copies the branch in bulk and replaces the changed references,
// where the packer would move every child twice. If it returns false, it has
// changed nothing, and the general path stages the edit or reports the error.
func (s *stager) patchBranch(previous *node, at position, e edit) (_ span, isPatched bool) {
	if len(e.writes) == 0 || len(e.writes) > maxPatchWriteCount {
		return span{}, false
	}
	branch := &node{
		references:  slices.Clone(previous.references),
		dirty:       make([]*dirtyNode, len(previous.references)),
		branchIndex: new(*previous.branchIndex),
	}
	copy(branch.dirty, previous.dirty)
	original := *s
	if branch.hash, isPatched = s.patchSubtree(newSubtree(branch, at), e); !isPatched {
		*s = original
		return span{}, false
	}
	s.stack = append(s.stack, s.newDirtyChild(branch, 1, 1))
	return span{start: len(s.stack) - 1, depth: at.depth, level: 1}, true
}

func (s *stager) patchSubtree(target subtree, e edit) (_ protocol.Hash, isPatched bool) {
	switch {
	case e.isEmpty():
		return target.computeHash(), true
	case target.isSingleChild():
		return s.patchLeaf(target, e)
	}
	var hashes [2]protocol.Hash
	edits := e.split(target.depth)
	for bit, half := range target.split() {
		if hashes[bit], isPatched = s.patchSubtree(half, edits[bit]); !isPatched {
			return protocol.Hash{}, false
		}
	}
	hash := trie.ComputeNodeHash(hashes[0], hashes[1])
	if target.heapIndex < topHashCount {
		target.branch.topHashes[target.heapIndex] = hash
	}
	return hash, true
}

func (s *stager) patchLeaf(target subtree, e edit) (_ protocol.Hash, isPatched bool) {
	result, err := s.stageSubtree(target, e)
	if err != nil || result.hasShrunk || result.level > 0 || len(s.stack) > result.start+1 {
		return protocol.Hash{}, false
	}
	leaf := s.stack[result.start]
	s.stack = s.stack[:result.start]
	leaf.forkDepth = target.branch.forkDepths[target.start]
	target.branch.references[target.start], target.branch.dirty[target.start] = leaf.reference, leaf.dirty
	return leaf.hash, true
}
