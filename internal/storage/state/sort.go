package state

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"sort"

	"nerova.example/ledger/internal/platform/parallel"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

const (
	// minBucketsPerWorker buckets outweigh starting a goroutine.
	minBucketsPerWorker = 8192
	// A bucket of fewer than minCountedSize keys is sorted by insertion.
	minCountedSize = 32
)

// sortIndexes returns the indexes below count in key order. Keys are hashes, so a counting
// sort by their leading bits leaves about one key per bucket to compare. getKey is called concurrently.
func sortIndexes(count int, getKey func(index int32) *protocol.Hash) []int32 {
	return sortIndexesFrom(0, count, getKey)
}

// sortIndexesFrom requires that the keys share their first byteOffset bytes.
func sortIndexesFrom(byteOffset, count int, getKey func(index int32) *protocol.Hash) []int32 {
	bitCount := bits.Len(uint(count))
	heads, offsets := make([]uint32, count), make([]int32, 1<<bitCount+1)
	for index := range heads {
		heads[index] = binary.BigEndian.Uint32(getKey(int32(index))[byteOffset:])
	}
	for _, head := range heads {
		offsets[head>>(32-bitCount)]++
	}
	for bucket := 1; bucket < len(offsets); bucket++ {
		offsets[bucket] += offsets[bucket-1]
	}
	sorted := make([]int32, count)
	for index, head := range slices.Backward(heads) {
		offset := &offsets[head>>(32-bitCount)]
		*offset--
		sorted[*offset] = int32(index)
	}
	_ = parallel.ForEachRange(1<<bitCount, minBucketsPerWorker, func(start, end int) error {
		for number := start; number < end; number++ {
			switch bucket := sorted[offsets[number]:offsets[number+1]]; {
			case len(bucket) >= minCountedSize:
				sortBucket(byteOffset, bucket, getKey)
			case len(bucket) > 1:
				sortByInsertion(bucket, heads, getKey)
			}
		}
		return nil
	})
	return sorted
}

// sortByInsertion reads only the keys whose heads are equal, such as that of a payment record and its neighbor.
func sortByInsertion(bucket []int32, heads []uint32, getKey func(index int32) *protocol.Hash) {
	for count := 1; count < len(bucket); count++ {
		inserted, position := bucket[count], count
		for ; position > 0; position-- {
			previous := bucket[position-1]
			if heads[previous] < heads[inserted] || heads[previous] == heads[inserted] && bytes.Compare(getKey(previous)[:], getKey(inserted)[:]) <= 0 {
				break
			}
			bucket[position] = previous
		}
		bucket[position] = inserted
	}
}

// sortBucket counts a large bucket again by its first differing byte. The flags and the signers of all accounts fall into one.
func sortBucket(byteOffset int, bucket []int32, getKey func(index int32) *protocol.Hash) {
	const maxByteOffset = protocol.HashSize - 4
	first, sharedSize := getKey(bucket[0]), maxByteOffset
	for _, index := range bucket {
		for key := getKey(index); !bytes.Equal(key[byteOffset:sharedSize], first[byteOffset:sharedSize]); {
			sharedSize--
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
