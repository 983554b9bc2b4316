package state

import (
	"bytes"
	"slices"
	"sync"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

// View is the immutable state after one height. It is safe for concurrent use.
// Until it is released, savepoints do not reuse its pages.
type View struct {
	store  *Store
	height uint64
	root   subtree
	// staged and stagedChanges are nil unless the view is the result of Update.View.
	staged        *Update
	stagedChanges *changeIndex
	// cacheUpdate ends when the leaf cache reflects the view. Earlier reads would miss.
	cacheUpdate sync.WaitGroup
	// referenceCount is guarded by store.viewMutex.
	referenceCount int
}

// AcquireView returns the latest committed state. The caller must release it.
func (s *Store) AcquireView() *View {
	s.viewMutex.Lock()
	defer s.viewMutex.Unlock()
	s.latest.referenceCount++
	return s.latest
}

// Release ends one AcquireView call's use of the view.
func (v *View) Release() {
	s := v.store
	s.viewMutex.Lock()
	defer s.viewMutex.Unlock()
	if v.referenceCount == 0 {
		panic("state: view is released more often than it was acquired")
	}
	v.referenceCount--
	s.removeUnusedViews()
}

func (s *Store) publishView(view *View) {
	s.viewMutex.Lock()
	defer s.viewMutex.Unlock()
	s.latest = view
	s.views = append(s.views, s.latest)
	s.removeUnusedViews()
}

func (s *Store) removeUnusedViews() {
	s.views = slices.DeleteFunc(s.views, func(v *View) bool { return v.referenceCount == 0 && v != s.latest })
}

func (s *Store) getLatestHeight() uint64 {
	s.viewMutex.Lock()
	defer s.viewMutex.Unlock()
	return s.latest.height
}

func (s *Store) hasViewBetween(minHeight, maxHeight uint64) bool {
	s.viewMutex.Lock()
	defer s.viewMutex.Unlock()
	return slices.ContainsFunc(s.views, func(v *View) bool { return minHeight <= v.height && v.height <= maxHeight })
}

// Height returns the height of the last block that the view reflects.
func (v *View) Height() uint64 { return v.height }

// Root returns the state root.
func (v *View) Root() protocol.Hash { return v.root.computeHash() }

// Get returns the value of key, or nil if it is absent.
func (v *View) Get(key protocol.Hash) ([]byte, error) {
	reader := nodeReader{pages: &v.store.pages}
	defer reader.releaseNodes()
	entries, err := reader.findLeaf(v.root, key, nil)
	return bytes.Clone(entries.FindValue(&key)), err
}

// Prove returns the proof of key's value or absence.
func (v *View) Prove(key protocol.Hash) (*trie.Proof, error) {
	reader := nodeReader{pages: &v.store.pages}
	defer reader.releaseNodes()
	var siblings []protocol.Hash
	entries, err := reader.findLeaf(v.root, key, &siblings)
	if err != nil {
		return nil, err
	}
	return &trie.Proof{Siblings: siblings, Leaf: bytes.Clone(entries)}, nil
}

func (r *nodeReader) findLeaf(root subtree, key protocol.Hash, siblings *[]protocol.Hash) (trie.List, error) {
	found, err := r.findSubtree(root, trie.Prefix{Bits: key, Depth: trie.KeyBitCount}, siblings)
	if err != nil {
		return nil, err
	}
	leaf, err := r.loadOnlyChild(found)
	if err != nil {
		return nil, err
	}
	return leaf.getEntries(), nil
}

// findSubtree returns the subtree at prefix, or the leaf above it. If siblings is
// not nil, it appends the hashes beside the path.
func (r *nodeReader) findSubtree(root subtree, prefix trie.Prefix, siblings *[]protocol.Hash) (subtree, error) {
	current := root
	for depth := 0; depth < prefix.Depth && !current.isLeaf(); depth++ {
		halves, err := r.loadHalves(current)
		if err != nil {
			return subtree{}, err
		}
		bit := trie.GetBit(&prefix.Bits, depth)
		if current = halves[bit]; siblings != nil {
			*siblings = append(*siblings, halves[1-bit].computeHash())
		}
	}
	return current, nil
}
