package state

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/trie"
)

// The first byte of a Pebble key. Leaf hashes have their own keyspace so that
// Open reads no leaf.
const (
	hashKeyspace     = 'h'
	leafKeyspace     = 'l'
	metadataKeyspace = 'm'
)

// node is an immutable trie node. A leaf has no children.
type node struct {
	hash     protocol.Hash
	children [2]*node
}

func (n *node) isLeaf() bool { return n.children[0] == nil }

func newInnerNode(left, right *node) *node {
	return &node{hash: trie.ComputeNodeHash(left.hash, right.hash), children: [2]*node{left, right}}
}

func encodeKey(keyspace byte, prefix trie.Prefix) []byte {
	key := append(make(codec.Writer, 0, protocol.HashSize+3), keyspace)
	prefix.EncodeTo(&key)
	return key
}

// loadTrie rebuilds the inner nodes from the stored leaf hashes.
func loadTrie(database *pebble.DB) (height uint64, root *node, err error) {
	iterator, err := database.NewIter(nil)
	if err != nil {
		return 0, nil, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	iterator.First()
	if root, err = loadSubtree(iterator, trie.Prefix{}); err != nil {
		return 0, nil, err
	}
	if !iterator.SeekGE([]byte{metadataKeyspace}) || !bytes.HasSuffix(iterator.Value(), root.hash[:]) {
		return 0, nil, fmt.Errorf("%w: leaf hashes yield root %s, which is not the recorded root", ErrCorrupt, root.hash)
	}
	return binary.BigEndian.Uint64(iterator.Value()), root, nil
}

func loadSubtree(iterator *pebble.Iterator, prefix trie.Prefix) (*node, error) {
	if iterator.Valid() && bytes.Equal(iterator.Key(), encodeKey(hashKeyspace, prefix)) {
		leaf := &node{}
		copy(leaf.hash[:], iterator.Value())
		iterator.Next()
		return leaf, nil
	}
	if prefix.Depth == trie.KeyBitCount {
		return nil, fmt.Errorf("%w: no leaf covers key %s", ErrCorrupt, prefix.Bits)
	}
	left, err := loadSubtree(iterator, prefix.AppendBit(0))
	if err != nil {
		return nil, err
	}
	right, err := loadSubtree(iterator, prefix.AppendBit(1))
	if err != nil {
		return nil, err
	}
	return newInnerNode(left, right), nil
}
