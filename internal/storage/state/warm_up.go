package state

import (
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

// warmUpPrefixDepth divides a warm-up into steps that each read the latest view.
const warmUpPrefixDepth = 8

// WarmUpCaches does ahead of the first burst what would slow it down. It backs the
// caches with physical memory, reads the branches that fit, and the leaves if all of
// them fit, and then loads the filter of signer sets. It takes seconds, during which the store
// is usable, and ends early after Close or a failed read. It must be called at most once.
func (s *Store) WarmUpCaches() {
	defer s.loadSignersFilter()
	pageCount := s.liveSize.Load() / pageSize
	s.pages.leaves.populateFrames(pageCount * 5 / 4) // Leaves split as the state grows.
	s.pages.branches.populateFrames(pageCount / maxChildCount)
	shouldLoadLeaves := pageCount <= s.pages.leaves.getMaxCount()
	for step := range 1 << warmUpPrefixDepth {
		prefix := trie.Prefix{Bits: protocol.Hash{byte(step)}, Depth: warmUpPrefixDepth}
		if s.pages.branches.hasFilledFrames(s.pages.branches.getMaxCount()) || s.loadPrefix(prefix, shouldLoadLeaves) != nil {
			return
		}
	}
}

func (s *Store) loadPrefix(prefix trie.Prefix, shouldLoadLeaves bool) error {
	view, reader := s.AcquireView(), nodeReader{pages: &s.pages}
	defer view.Release()
	defer reader.releaseNodes()
	found, err := reader.findSubtree(view.root, prefix, nil)
	if err != nil {
		return err
	}
	return s.loadSubtree(found, shouldLoadLeaves)
}

func (s *Store) loadSubtree(root subtree, shouldLoadLeaves bool) error {
	var children []pendingNode
	for index := root.start; index < root.end; index++ {
		if shouldLoadLeaves || root.branch.getReference(index).getLevel() > 0 {
			children = append(children, pendingNode{child: root.branch.getChild(index), depth: root.getChildDepth(index)})
		}
	}
	s.pacer.waitForBatches()
	reader := nodeReader{pages: &s.pages}
	defer reader.releaseNodes()
	err := reader.loadNodes(children)
	for index := 0; index < len(children) && err == nil; index++ {
		if loaded := &children[index]; !loaded.child.isLeaf() {
			err = s.loadSubtree(newSubtree(&loaded.node, loaded.depth), shouldLoadLeaves)
		}
	}
	return err
}
