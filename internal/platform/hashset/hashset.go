// Package hashset numbers distinct hashes in order of first insertion. It stores
// each hash once, in a slice that the caller can use, and probes a table of 4-byte
// indexes that stays in the processor's cache where a Go map would not.
// journal/block-execution.md compares the two.
package hashset

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"slices"

	"nerova.example/ledger/protocol"
)

// seeds keep clients from searching for hashes that collide in the table. No result depends on them.
var seeds = [4]uint64{rand.Uint64(), rand.Uint64(), rand.Uint64(), rand.Uint64()}

// Set is an insertion-ordered set of a fixed capacity.
type Set struct {
	hashes []protocol.Hash
	// table is at most half full. The bits of indexMask in an entry are 1 plus an index into hashes, or
	// 0 if it is empty. The others hold a tag, which spares most comparisons with other hashes.
	table     []uint32
	indexMask uint32
	// preloadSum keeps the compiler from removing the loads of InsertAll.
	preloadSum uint32
}

// New returns an empty set. Inserting more than capacity distinct hashes panics.
func New(capacity int) *Set { return NewIn(make([]protocol.Hash, capacity)) }

// NewIn is New with a capacity of len(storage), which it overwrites from the start.
// The caller may still insert the elements of storage, in order.
func NewIn(storage []protocol.Hash) *Set {
	indexBitCount := bits.Len(uint(len(storage)))
	return &Set{hashes: storage[:0:len(storage)], table: make([]uint32, 2<<indexBitCount), indexMask: 1<<indexBitCount - 1}
}

// Insert returns the index of hash in Hashes, and whether this call added it.
func (s *Set) Insert(hash *protocol.Hash) (index uint32, isAdded bool) {
	return s.insertAt(hash, computeProbe(hash))
}

// InsertAll inserts hashes in order and returns their indexes. It overlaps the cache misses in the table.
func (s *Set) InsertAll(hashes []protocol.Hash) []uint32 {
	var probes [32]uint64
	indexes := make([]uint32, 0, len(hashes))
	for batch := range slices.Chunk(hashes, len(probes)) {
		for index := range batch {
			probes[index] = computeProbe(&batch[index])
		}
		for _, probe := range probes[:len(batch)] {
			s.preloadSum += s.table[probe&uint64(len(s.table)-1)]
		}
		for index := range batch {
			inserted, _ := s.insertAt(&batch[index], probes[index])
			indexes = append(indexes, inserted)
		}
	}
	return indexes
}

func (s *Set) insertAt(hash *protocol.Hash, probe uint64) (index uint32, isAdded bool) {
	entry := s.findEntry(hash, probe)
	if *entry != 0 {
		return *entry&s.indexMask - 1, false
	}
	count := len(s.hashes)
	s.hashes = s.hashes[:count+1]
	s.hashes[count], *entry = *hash, s.computeTag(probe)|uint32(count+1)
	return uint32(count), true
}

// FindIndex returns the index of hash in Hashes.
func (s *Set) FindIndex(hash *protocol.Hash) (index uint32, isFound bool) {
	entry := *s.findEntry(hash, computeProbe(hash))
	return entry&s.indexMask - 1, entry != 0
}

// computeProbe returns the first table position of hash in its low bits, and its tag in the high ones.
func computeProbe(hash *protocol.Hash) uint64 {
	mixWords := func(index int) uint64 {
		high, low := bits.Mul64(binary.LittleEndian.Uint64(hash[8*index:])^seeds[index], binary.LittleEndian.Uint64(hash[8*index+8:])^seeds[index+1])
		return high ^ low
	}
	return mixWords(0) + mixWords(2)
}

func (s *Set) computeTag(probe uint64) uint32 { return uint32(probe>>32) &^ s.indexMask }

// findEntry returns the table entry of hash, or the empty one that it would take.
func (s *Set) findEntry(hash *protocol.Hash, probe uint64) *uint32 {
	for mask, tag := uint64(len(s.table)-1), s.computeTag(probe); ; probe++ {
		if entry := &s.table[probe&mask]; *entry == 0 || *entry&^s.indexMask == tag && s.hashes[*entry&s.indexMask-1] == *hash {
			return entry
		}
	}
}

// Hashes returns the distinct hashes in order of first insertion.
func (s *Set) Hashes() []protocol.Hash { return s.hashes }
