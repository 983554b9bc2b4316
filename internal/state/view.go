package state

import (
	"bytes"
	"fmt"
	"iter"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"nerova.example/ledger/internal/parallel"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

const (
	minKeysPerWorker   = 64
	prefetchQueueDepth = 32
	// maxVerifiedLeafCount bounds a view's cache; further leaves are not cached.
	maxVerifiedLeafCount = 100_000
)

// View is the immutable state after one height. It is safe for concurrent use.
type View struct {
	snapshot       *pebble.Snapshot
	height         uint64
	root           *node
	referenceCount atomic.Int64

	// verifiedLeaves maps *node to trie.List, so that Prefetch, GetMany and Stage
	// read and hash a leaf once.
	verifiedLeaves    sync.Map
	verifiedLeafCount atomic.Int64
}

type verifiedLeaf struct {
	entries       trie.List
	segmentHashes []byte
}

func newView(database *pebble.DB, height uint64, root *node) *View {
	view := &View{snapshot: database.NewSnapshot(), height: height, root: root}
	view.referenceCount.Store(1)
	return view
}

// Release ends the caller's use of the view.
func (v *View) Release() {
	if v.referenceCount.Add(-1) == 0 {
		_ = v.snapshot.Close() // Closing a snapshot performs no I/O.
	}
}

// Height returns the height of the last block that the view reflects.
func (v *View) Height() uint64 { return v.height }

// Root returns the state root.
func (v *View) Root() protocol.Hash { return v.root.hash }

func (v *View) readLeaf(leafNode *node, prefix trie.Prefix) (*verifiedLeaf, error) {
	cached, _ := v.verifiedLeaves.Load(leafNode)
	if leaf, isCached := cached.(*verifiedLeaf); isCached {
		return leaf, nil
	}
	encoded, closer, err := v.snapshot.Get(encodeKey(leafKeyspace, prefix))
	if err != nil {
		return nil, fmt.Errorf("%w: read leaf %s: %w", ErrCorrupt, prefix, err)
	}
	defer closer.Close()
	leaf := &verifiedLeaf{bytes.Clone(encoded), trie.AppendSegmentHashes(make([]byte, 0, trie.SegmentHashesSize), encoded, nil, nil)}
	if trie.CombineSegmentHashes(leaf.segmentHashes) != leafNode.hash {
		return nil, fmt.Errorf("%w: leaf %s does not have hash %s", ErrCorrupt, prefix, leafNode.hash)
	}
	if v.verifiedLeafCount.Add(1) <= maxVerifiedLeafCount {
		v.verifiedLeaves.Store(leafNode, leaf)
	}
	return leaf, nil
}

func (v *View) findLeaf(key *protocol.Hash, visitSibling func(*node)) (*verifiedLeaf, error) {
	current, depth := v.root, 0
	for ; !current.isLeaf(); depth++ {
		bit := trie.GetBit(key, depth)
		visitSibling(current.children[1-bit])
		current = current.children[bit]
	}
	return v.readLeaf(current, trie.NewPrefix(*key, depth))
}

// Get returns the value of key, or nil if it is absent. The caller must not
// modify the value.
func (v *View) Get(key protocol.Hash) ([]byte, error) {
	leaf, err := v.findLeaf(&key, func(*node) {})
	if err != nil {
		return nil, err
	}
	return leaf.entries.FindValue(&key), nil
}

// GetMany is Get for each key, in parallel.
func (v *View) GetMany(keys []protocol.Hash) ([][]byte, error) {
	values := make([][]byte, len(keys))
	return values, parallel.ForEachRange(len(keys), minKeysPerWorker, func(start, end int) (err error) {
		for index := start; index < end && err == nil; index++ {
			values[index], err = v.Get(keys[index])
		}
		return err
	})
}

// Prefetch loads the leaves of keys. The later read reports any error.
func (v *View) Prefetch(keys []protocol.Hash) {
	var readers sync.WaitGroup
	readerCount := min(prefetchQueueDepth, 1+len(keys)/minKeysPerWorker)
	for readerIndex := range readerCount {
		readers.Go(func() {
			for index := readerIndex; index < len(keys); index += readerCount {
				_, _ = v.Get(keys[index])
			}
		})
	}
	readers.Wait()
}

// Prove returns the proof of key's value or absence.
func (v *View) Prove(key protocol.Hash) (*trie.Proof, error) {
	var siblings []protocol.Hash
	leaf, err := v.findLeaf(&key, func(sibling *node) { siblings = append(siblings, sibling.hash) })
	if err != nil {
		return nil, err
	}
	return &trie.Proof{Siblings: siblings, Leaf: bytes.Clone(leaf.entries)}, nil
}

// Entries iterates over every entry in key order.
func (v *View) Entries() iter.Seq2[trie.Entry, error] {
	return func(yield func(trie.Entry, error) bool) { v.yieldEntries(v.root, trie.Prefix{}, yield) }
}

func (v *View) yieldEntries(subtree *node, prefix trie.Prefix, yield func(trie.Entry, error) bool) bool {
	if !subtree.isLeaf() {
		return v.yieldEntries(subtree.children[0], prefix.AppendBit(0), yield) &&
			v.yieldEntries(subtree.children[1], prefix.AppendBit(1), yield)
	}
	leaf, err := v.readLeaf(subtree, prefix)
	if err != nil {
		yield(trie.Entry{}, err)
		return false
	}
	for entry := range leaf.entries.All() {
		if !yield(entry, nil) {
			return false
		}
	}
	return true
}
