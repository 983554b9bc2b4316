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
	if err := v.lookUpKeys(keys, func(w *walker, indexes []int32) { w.copyValues(values, indexes) }); err != nil {
		return nil, err
	}
	return values, nil
}

// Prefetch caches the leaves of keys, so that GetMany and Stage find them in
// memory. It ignores errors, which those calls report.
func (v *View) Prefetch(keys []protocol.Hash) {
	if !v.store.pages.leaves.hasFilledFrames(v.store.liveSize.Load() / pageSize * cachedPercent / 100) {
		_ = v.lookUpKeys(keys, func(*walker, []int32) {})
	}
}

// lookUpKeys calls use for each walk, with the index in keys of each of its entries.
func (v *View) lookUpKeys(keys []protocol.Hash, use func(w *walker, indexes []int32)) error {
	selected := v.store.signersFilter.selectKeys(keys)
	sorted := sortIndexes(len(selected), func(position int32) *protocol.Hash { return &keys[selected[position]] })
	for rank, position := range sorted {
		sorted[rank] = selected[position]
	}
	return parallel.ForEachRange(len(sorted), minKeysPerWorker, func(start, end int) error {
		entries := make([]trie.Entry, min(end-start, maxWalkKeyCount))
		for indexes := range slices.Chunk(sorted[start:end], maxWalkKeyCount) {
			for entryIndex, index := range indexes {
				entries[entryIndex].Key = keys[index]
			}
			if err := v.walkPaths(entries[:len(indexes)], func(w *walker) { use(w, indexes) }); err != nil {
				return err
			}
		}
		return nil
	})
}

func (w *walker) copyValues(values [][]byte, indexes []int32) {
	arena := make([]byte, 0, len(indexes)*typicalValueSize)
	for _, walked := range w.tiers {
		for index := range walked.nodes {
			if index%preloadGroupSize == 0 {
				w.preloadSearches(walked, index)
			}
			if walked.nodes[index].child.isLeaf() {
				arena = w.searchLeaf(arena, walked.nodes[index].contents, &walked.visits[index], values, indexes)
			}
		}
	}
}

// preloadSearches preloads a group of leaves up to where their last keys are
// expected, given that keys are spread evenly.
func (w *walker) preloadSearches(walked tier, start int) {
	for index := start; index < min(start+preloadGroupSize, len(walked.nodes)); index++ {
		if leaf := &walked.nodes[index]; leaf.child.isLeaf() {
			nextByte := int(binary.BigEndian.Uint64(w.entries[walked.visits[index].entryEnd-1].Key[:]) << leaf.depth >> 56)
			w.preloadBytes(leaf.contents[:min(len(leaf.contents), nextByte*len(leaf.contents)>>8+searchMargin)])
		}
	}
}

// searchLeaf appends the found values to arena, and stores them in values.
func (w *walker) searchLeaf(arena []byte, leaf trie.List, visited *visit, values [][]byte, indexes []int32) []byte {
	offset, isFound := 0, false
	for index := visited.entryStart; index < visited.entryEnd; index++ {
		if offset, isFound = leaf.Search(offset, &w.entries[index].Key); isFound {
			_, value, _ := leaf.ReadAt(offset)
			arena = append(arena, value...)
			values[indexes[index]] = slices.Clip(arena[len(arena)-len(value):])
		}
	}
	return arena
}
