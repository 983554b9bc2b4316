package state

import (
	"encoding/binary"
	"slices"

	"nerova.example/ledger/internal/platform/parallel"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

const (
	// minKeysPerWorker is the batch size below which a goroutine costs more than it gains.
	minKeysPerWorker = 64
	// cachedPercent is the share of cached pages from which a prefetch costs more than it saves.
	cachedPercent = 95
	// If a tenth of the keys need a read, so does one of sampleKeyCount with a probability of 99.9%.
	sampleKeyCount = 64
	// typicalValueSize is the size of a balance.
	typicalValueSize = 32
	// searchMargin is about the standard deviation of a key's offset from its estimate.
	searchMargin = 256
)

// GetMany is Get for each key. It reads and verifies pages in parallel.
func (v *View) GetMany(keys []protocol.Hash) ([][]byte, error) {
	v.store.pacer.beginBatch()
	defer v.store.pacer.endBatch()
	values := make([][]byte, len(keys))
	err := v.lookUpKeys(keys, func(w *walker, indexes []int32) {
		w.locateEntries()
		w.copyValues()
		for entryIndex, index := range indexes {
			values[index] = w.entries[entryIndex].Value
		}
	})
	if err != nil {
		return nil, err
	}
	return values, nil
}

// Prefetch caches the leaves of keys, so that GetMany and Stage find them in
// memory. It ignores errors, which those calls report.
func (v *View) Prefetch(keys []protocol.Hash) {
	if !v.store.pages.leaves.hasFilledFrames(v.store.liveSize.Load()/pageSize*cachedPercent/100) && !v.isSampleCached(keys) {
		_ = v.lookUpKeys(keys, func(*walker, []int32) {})
	}
}

// isSampleCached reports whether a few of many keys need no read. Changed leaves are on the heap until
// a savepoint, so a growing state can be in memory although it has more pages than the cache has frames.
func (v *View) isSampleCached(keys []protocol.Hash) bool {
	if len(keys) < 4*sampleKeyCount || v.store.UsesDirectIO() {
		return false
	}
	// The offset within each stride varies, because the kinds of keys repeat with each payment.
	sample, stride := make([]protocol.Hash, sampleKeyCount), len(keys)/sampleKeyCount
	for index := range sample {
		sample[index] = keys[index*stride+index%stride]
	}
	readPageCount := v.store.pages.readPageCount.Load()
	_ = v.lookUpKeys(sample, func(*walker, []int32) {})
	return v.store.pages.readPageCount.Load() == readPageCount
}

// sortPresentKeys returns, in key order, the indexes of the keys that may be present.
func (s *Store) sortPresentKeys(keys []protocol.Hash) []int32 {
	selected := s.signersFilter.selectKeys(keys)
	sorted := sortIndexes(len(selected), func(position int32) *protocol.Hash { return &keys[selected[position]] })
	for rank, position := range sorted {
		sorted[rank] = selected[position]
	}
	return sorted
}

// lookUpKeys calls use for each walk, with the index in keys of each of its entries.
func (v *View) lookUpKeys(keys []protocol.Hash, use func(w *walker, indexes []int32)) error {
	sorted := v.store.sortPresentKeys(keys)
	return parallel.ForEachRange(len(sorted), minKeysPerWorker, func(start, end int) error {
		entries := make([]trie.Entry, min(end-start, maxWalkKeyCount))
		for indexes := range slices.Chunk(sorted[start:end], maxWalkKeyCount) {
			for entryIndex, index := range indexes {
				entries[entryIndex] = trie.Entry{Key: keys[index]}
			}
			w, err := v.walkPaths(entries[:len(indexes)])
			if err != nil {
				return err
			}
			use(w, indexes)
			w.release()
		}
		return nil
	})
}

// locateEntries searches the walked leaves.
func (w *walker) locateEntries() {
	for _, walked := range w.tiers {
		for index := -prefetchDistance; index < len(walked.nodes); index++ {
			if ahead := index + prefetchDistance; ahead < len(walked.nodes) && walked.nodes[ahead].child.isLeaf() {
				w.prefetchSearch(&walked.nodes[ahead], &w.entries[walked.visits[ahead].entryEnd-1].Key)
			}
			if index >= 0 && walked.nodes[index].child.isLeaf() {
				w.searchLeaf(walked.nodes[index].contents, &walked.visits[index])
			}
		}
	}
}

// prefetchSearch prefetches leaf up to where key is expected, given that keys are spread evenly.
func (w *walker) prefetchSearch(leaf *pendingNode, key *protocol.Hash) {
	nextByte := int(binary.BigEndian.Uint64(key[:]) << leaf.depth >> 56)
	w.preloadBytes(leaf.contents[:min(len(leaf.contents), nextByte*len(leaf.contents)>>8+searchMargin)])
}

func (w *walker) searchLeaf(leaf trie.List, visited *visit) {
	start, isFound := 0, false
	for index := visited.entryStart; index < visited.entryEnd; index++ {
		start, isFound = leaf.Search(start, &w.entries[index].Key)
		end := start
		if isFound {
			_, _, end = leaf.ReadAt(start)
		}
		w.locations[index] = location{int32(start), int32(end)}
	}
}

// copyValues sets the value of each located entry that is present.
func (w *walker) copyValues() {
	arena := make([]byte, 0, len(w.entries)*typicalValueSize)
	for _, walked := range w.tiers {
		for nodeIndex, visited := range walked.visits {
			leaf := &walked.nodes[nodeIndex]
			for index := visited.entryStart; index < visited.entryEnd && leaf.child.isLeaf(); index++ {
				if located := w.locations[index]; located.end > located.start {
					_, value, _ := leaf.getEntries().ReadAt(int(located.start))
					arena = append(arena, value...)
					w.entries[index].Value = slices.Clip(arena[len(arena)-len(value):])
				}
			}
		}
	}
}
