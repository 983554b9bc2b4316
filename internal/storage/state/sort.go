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
	return sortIndexesFrom(0, count, getKey)
}

// sortIndexesFrom requires that the keys share their first byteOffset bytes.
func sortIndexesFrom(byteOffset, count int, getKey func(index int32) *protocol.Hash) []int32 {
	bitCount := bits.Len(uint(count))
	getBucket := func(index int32) uint64 {
		return binary.BigEndian.Uint64(getKey(index)[byteOffset:]) >> (64 - bitCount)
	}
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
		if bucket := sorted[start:end]; len(bucket) > 1 {
			sortBucket(byteOffset, bucket, getKey)
		}
		start = end
	}
	return sorted
}

// sortBucket counts a large bucket again by its first differing byte. The flags and the signers of all accounts fall into one.
func sortBucket(byteOffset int, bucket []int32, getKey func(index int32) *protocol.Hash) {
	const minCountedSize, maxByteOffset = 64, protocol.HashSize - 8
	sharedSize := byteOffset
	if len(bucket) >= minCountedSize {
		first := getKey(bucket[0])
		for sharedSize < maxByteOffset && !slices.ContainsFunc(bucket, func(index int32) bool { return getKey(index)[sharedSize] != first[sharedSize] }) {
			sharedSize++
		}
	}
	if sharedSize == byteOffset {
		slices.SortFunc(bucket, func(a, b int32) int { return bytes.Compare(getKey(a)[:], getKey(b)[:]) })
		return
	}
	unsorted := slices.Clone(bucket)
	for rank, position := range sortIndexesFrom(sharedSize, len(bucket), func(position int32) *protocol.Hash { return getKey(unsorted[position]) }) {
		bucket[rank] = unsorted[position]
	}
}

// countLeftEntries returns how many of the sorted entries, whose keys share depth
// bits, continue with bit 0.
func countLeftEntries(entries []trie.Entry, depth int) int {
	return sort.Search(len(entries), func(index int) bool { return trie.GetBit(&entries[index].Key, depth) == 1 })
}
