package state

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"sort"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

// sortIndexes returns the indexes below count in key order. It is the serial part
// of every batch. Keys are hashes, so a counting sort by their leading bits leaves
// about one key per bucket to compare.
func sortIndexes(count int, getKey func(index int32) *protocol.Hash) []int32 {
	bitCount := bits.Len(uint(count))
	getBucket := func(index int32) uint64 { return binary.BigEndian.Uint64(getKey(index)[:]) >> (64 - bitCount) }
	offsets := make([]int32, 1<<bitCount+1)
	for index := range int32(count) {
		offsets[getBucket(index)+1]++
	}
	for bucket := 1; bucket < len(offsets); bucket++ {
		offsets[bucket] += offsets[bucket-1]
	}
	sorted := make([]int32, count)
	for index := range int32(count) {
		offset := &offsets[getBucket(index)]
		sorted[*offset] = index
		*offset++
	}
	start := int32(0)
	for _, end := range offsets {
		if end-start > 1 {
			slices.SortFunc(sorted[start:end], func(a, b int32) int { return bytes.Compare(getKey(a)[:], getKey(b)[:]) })
		}
		start = end
	}
	return sorted
}

// countLeftEntries returns how many of the sorted entries, whose keys share depth
// bits, continue with bit 0.
func countLeftEntries(entries []trie.Entry, depth int) int {
	return sort.Search(len(entries), func(index int) bool { return trie.GetBit(&entries[index].Key, depth) == 1 })
}
