package upgrade

import (
	"fmt"
	"slices"
	"sort"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

// MaxProofCount bounds the keys of one request for proofs.
const MaxProofCount = 256

// partialState is the part of a state trie that proofs have revealed. It
// implements rules.StateReader and fetches proofs on demand.
type partialState struct {
	root        partialNode
	fetchProofs func(keys []protocol.Hash) ([]*trie.Proof, error)
}

// partialNode is an inner node, a leaf, or only a hash.
type partialNode struct {
	hash     protocol.Hash
	children *[2]partialNode
	isLeaf   bool
	leaf     trie.List
}

// GetMany implements rules.StateReader.
func (s *partialState) GetMany(keys []protocol.Hash) ([][]byte, error) {
	if err := s.loadLeaves(keys...); err != nil {
		return nil, err
	}
	values := make([][]byte, len(keys))
	for index, key := range keys {
		values[index] = s.findDeepestNode(key).leaf.FindValue(&key)
	}
	return values, nil
}

func (s *partialState) findDeepestNode(key protocol.Hash) *partialNode {
	node := &s.root
	for depth := 0; node.children != nil; depth++ {
		node = &node.children[trie.GetBit(&key, depth)]
	}
	return node
}

func (s *partialState) loadLeaves(keys ...protocol.Hash) error {
	missing := slices.DeleteFunc(slices.Clone(keys), func(key protocol.Hash) bool { return s.findDeepestNode(key).isLeaf })
	for batch := range slices.Chunk(missing, MaxProofCount) {
		proofs, err := s.fetchProofs(batch)
		if err != nil {
			return err
		} else if len(proofs) != len(batch) {
			return fmt.Errorf("received %d proofs, expected %d", len(proofs), len(batch))
		}
		for index, proof := range proofs {
			if err := s.addProof(batch[index], proof); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *partialState) addProof(key protocol.Hash, proof *trie.Proof) error {
	if _, err := proof.Verify(s.root.hash, key); err != nil {
		return err
	}
	s.root.addPath(key, proof, 0)
	return nil
}

func (n *partialNode) addPath(key protocol.Hash, proof *trie.Proof, depth int) {
	if depth == len(proof.Siblings) {
		*n = newLeafNode(proof.Leaf)
		return
	}
	bit := trie.GetBit(&key, depth)
	if n.children == nil {
		n.children = new([2]partialNode)
		n.children[1-bit].hash = proof.Siblings[depth]
	}
	n.children[bit].addPath(key, proof, depth+1)
	n.hash = trie.ComputeNodeHash(n.children[0].hash, n.children[1].hash)
}

func newLeafNode(leaf trie.List) partialNode {
	return partialNode{hash: trie.ComputeLeafHash(leaf), isLeaf: true, leaf: leaf}
}

// computeRoot returns the state root after writes, whose keys are unique.
func (s *partialState) computeRoot(writes []trie.Entry) (protocol.Hash, error) {
	if len(writes) == 0 {
		return s.root.hash, nil
	}
	keys := make([]protocol.Hash, len(writes))
	for index, write := range writes {
		keys[index] = write.Key
	}
	if err := s.loadLeaves(keys...); err != nil {
		return protocol.Hash{}, err
	}
	root, _, err := s.applyWrites(&s.root, trie.Prefix{}, slices.SortedFunc(slices.Values(writes), trie.CompareEntries))
	return root.hash, err
}

// applyWrites returns the subtree after writes, as a leaf or a hash, and
// whether any of its leaves became shorter or lost an entry.
func (s *partialState) applyWrites(node *partialNode, prefix trie.Prefix, writes []trie.Entry) (result partialNode, hasShrunk bool, err error) {
	if node.isLeaf {
		entries := trie.List(nil).AppendMerged(node.leaf, writes)
		if !entries.FitsLeaf() {
			return partialNode{hash: trie.ComputeSubtreeHash(entries, prefix.Depth)}, false, nil
		}
		hasDeletion := slices.ContainsFunc(writes, func(write trie.Entry) bool { return len(write.Value) == 0 })
		return newLeafNode(entries), hasDeletion || len(entries) < len(node.leaf), nil
	}
	middle := sort.Search(len(writes), func(index int) bool { return trie.GetBit(&writes[index].Key, prefix.Depth) == 1 })
	children := [2]*partialNode{&node.children[0], &node.children[1]}
	for bit, childWrites := range [2][]trie.Entry{writes[:middle], writes[middle:]} {
		if len(childWrites) == 0 {
			continue
		}
		child, hasChildShrunk, err := s.applyWrites(children[bit], prefix.AppendBit(bit), childWrites)
		if err == nil && hasChildShrunk && child.isLeaf {
			// The leaf merges with its sibling if that is a leaf too, which its hash does not show.
			err = s.loadLeaves(prefix.AppendBit(1 - bit).Bits)
		}
		if err != nil {
			return partialNode{}, false, err
		}
		children[bit], hasShrunk = &child, hasShrunk || hasChildShrunk
	}
	return joinChildren(children[0], children[1]), hasShrunk, nil
}

func joinChildren(left, right *partialNode) partialNode {
	if left.isLeaf && right.isLeaf {
		if entries := slices.Concat(left.leaf, right.leaf); entries.FitsLeaf() {
			return newLeafNode(entries)
		}
	}
	return partialNode{hash: trie.ComputeNodeHash(left.hash, right.hash)}
}
