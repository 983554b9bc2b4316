package state

import (
	"encoding/binary"
	"sync/atomic"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

// filterWordCount words are 1 MiB, and pass about 4% of absent keys at a million signer sets.
const filterWordCount = 1 << 17

// signersFilter is a blocked Bloom filter of the keys with protocol.SignersKeyPrefix. Every
// payment reads such a key, and most are absent. The filter only grows, so it holds for
// every view. It affects the speed of a read and never its result.
type signersFilter struct {
	// words is nil until the first key is added.
	words atomic.Pointer[[filterWordCount]atomic.Uint64]
	// isComplete means that the keys from before Open have been added.
	isComplete atomic.Bool
}

func locateFilterBits(key *protocol.Hash) (wordIndex uint32, mask uint64) {
	return binary.BigEndian.Uint32(key[8:]) % filterWordCount, 1<<(key[12]%64) | 1<<(key[13]%64) | 1<<(key[14]%64) | 1<<(key[15]%64)
}

func (f *signersFilter) addKey(key *protocol.Hash) {
	if !protocol.HasSignersPrefix(key) {
		return
	}
	if f.words.Load() == nil {
		f.words.CompareAndSwap(nil, new([filterWordCount]atomic.Uint64))
	}
	wordIndex, mask := locateFilterBits(key)
	f.words.Load()[wordIndex].Or(mask)
}

// excludesKey reports whether key is certainly absent from every view.
func (f *signersFilter) excludesKey(key *protocol.Hash) bool {
	if !protocol.HasSignersPrefix(key) || !f.isComplete.Load() {
		return false
	}
	words := f.words.Load()
	wordIndex, mask := locateFilterBits(key)
	return words == nil || words[wordIndex].Load()&mask != mask
}

// selectKeys returns the indexes of the keys that may be present.
func (f *signersFilter) selectKeys(keys []protocol.Hash) []int32 {
	indexes := make([]int32, 0, len(keys))
	for index := range keys {
		if !f.excludesKey(&keys[index]) {
			indexes = append(indexes, int32(index))
		}
	}
	return indexes
}

// loadSignersFilter scans the latest view. Stage has added every key by which
// another view differs from it. After a failed read the filter stays unused.
func (s *Store) loadSignersFilter() {
	view, reader := s.AcquireView(), nodeReader{pages: &s.pages}
	defer view.Release()
	defer reader.releaseNodes()
	prefix := trie.Prefix{Depth: 8 * len(protocol.SignersKeyPrefix)}
	copy(prefix.Bits[:], protocol.SignersKeyPrefix)
	found, err := reader.findSubtree(view.root, prefix, nil)
	if err != nil {
		return
	}
	err = s.pages.scanNodes(found, prefix, func(_ trie.Prefix, r reference, contents *node, err error) error {
		if err == nil && r.isLeaf() {
			for entry := range contents.getEntries().All() {
				s.signersFilter.addKey(&entry.Key)
			}
		}
		return err
	})
	s.signersFilter.isComplete.Store(err == nil)
}
