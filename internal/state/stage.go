package state

import (
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

// Subtrees above maxParallelDepth are staged on goroutines of their own.
const maxParallelDepth = 3

// Update is a staged state that is not committed. It may simply be dropped.
type Update struct {
	baseHeight uint64
	root       *node
	changes    []leafChange
}

// leafChange is one write to Pebble. A later change overrides an earlier one.
type leafChange struct {
	prefix    trie.Prefix
	hash      protocol.Hash
	leaf      trie.List
	isDeleted bool
}

// Root returns the state root after the update.
func (u *Update) Root() protocol.Hash { return u.root.hash }

// Stage computes the state after writes, which have unique keys in any order.
// An empty value deletes its key. Neither the view nor writes is modified.
func (v *View) Stage(writes []trie.Entry) (*Update, error) {
	writes = slices.Clone(writes)
	slices.SortFunc(writes, trie.CompareEntries)
	for index, write := range writes {
		if index > 0 && write.Key == writes[index-1].Key {
			return nil, fmt.Errorf("key %s is written twice", write.Key)
		}
		if len(write.Value) > trie.MaxValueSize {
			return nil, write.Validate()
		}
	}
	stager := stager{view: v}
	root, err := stager.stageSubtree(v.root, trie.Prefix{}, writes)
	if err != nil {
		return nil, err
	}
	return &Update{baseHeight: v.height, root: root.node, changes: stager.changes}, nil
}

type stager struct {
	view    *View
	changes []leafChange
}

// stagedNode carries the entries of a new leaf, which its parent may merge.
type stagedNode struct {
	*node
	leaf      *verifiedLeaf
	hasShrunk bool
}

func (s *stager) stageSubtree(subtree *node, prefix trie.Prefix, writes []trie.Entry) (stagedNode, error) {
	if len(writes) == 0 {
		return stagedNode{node: subtree}, nil
	}
	if subtree.isLeaf() {
		previous, err := s.view.readLeaf(subtree, prefix)
		if err != nil {
			return stagedNode{}, err
		}
		entries := make(trie.List, 0, len(previous.entries)+128).AppendMerged(previous.entries, writes)
		result := s.buildSubtree(prefix, entries, previous)
		result.hasShrunk = len(entries) < len(previous.entries)
		return result, nil
	}
	middle := sort.Search(len(writes), func(index int) bool { return trie.GetBit(&writes[index].Key, prefix.Depth) == 1 })
	if prefix.Depth < maxParallelDepth && len(writes) > minKeysPerWorker {
		return s.stageInParallel(subtree, prefix, writes[:middle], writes[middle:])
	}
	left, leftErr := s.stageSubtree(subtree.children[0], prefix.AppendBit(0), writes[:middle])
	right, rightErr := s.stageSubtree(subtree.children[1], prefix.AppendBit(1), writes[middle:])
	if err := errors.Join(leftErr, rightErr); err != nil {
		return stagedNode{}, err
	}
	return s.joinChildren(prefix, left, right)
}

func (s *stager) stageInParallel(subtree *node, prefix trie.Prefix, leftWrites, rightWrites []trie.Entry) (stagedNode, error) {
	var right stagedNode
	var rightErr error
	var worker sync.WaitGroup
	rightStager := stager{view: s.view}
	worker.Go(func() {
		right, rightErr = rightStager.stageSubtree(subtree.children[1], prefix.AppendBit(1), rightWrites)
	})
	left, leftErr := s.stageSubtree(subtree.children[0], prefix.AppendBit(0), leftWrites)
	worker.Wait()
	if err := errors.Join(leftErr, rightErr); err != nil {
		return stagedNode{}, err
	}
	s.changes = append(s.changes, rightStager.changes...)
	return s.joinChildren(prefix, left, right)
}

func (s *stager) joinChildren(prefix trie.Prefix, left, right stagedNode) (_ stagedNode, err error) {
	if left.isLeaf() && right.isLeaf() && (left.hasShrunk || right.hasShrunk) {
		var entries trie.List
		for bit, child := range []stagedNode{left, right} {
			if child.leaf == nil {
				if child.leaf, err = s.view.readLeaf(child.node, prefix.AppendBit(bit)); err != nil {
					return stagedNode{}, err
				}
			}
			entries = append(entries, child.leaf.entries...)
		}
		if entries.FitsLeaf() {
			for bit := range 2 {
				s.changes = append(s.changes, leafChange{prefix: prefix.AppendBit(bit), isDeleted: true})
			}
			merged := s.buildSubtree(prefix, entries, &verifiedLeaf{})
			merged.hasShrunk = true
			return merged, nil
		}
	}
	return stagedNode{node: newInnerNode(left.node, right.node)}, nil
}

func (s *stager) buildSubtree(prefix trie.Prefix, entries trie.List, previous *verifiedLeaf) stagedNode {
	if entries.FitsLeaf() {
		hashes := trie.AppendSegmentHashes(make([]byte, 0, trie.SegmentHashesSize), entries, previous.entries, previous.segmentHashes)
		hash := trie.CombineSegmentHashes(hashes)
		s.changes = append(s.changes, leafChange{prefix: prefix, hash: hash, leaf: entries})
		return stagedNode{node: &node{hash: hash}, leaf: &verifiedLeaf{entries: entries}}
	}
	s.changes = append(s.changes, leafChange{prefix: prefix, isDeleted: true})
	leftEntries, rightEntries := entries.Split(prefix.Depth)
	left := s.buildSubtree(prefix.AppendBit(0), leftEntries, previous)
	right := s.buildSubtree(prefix.AppendBit(1), rightEntries, previous)
	return stagedNode{node: newInnerNode(left.node, right.node)}
}
