// Package hashset numbers distinct hashes in order of first insertion. It stores
// each hash once, in a slice that the caller can use, and probes a table of 4-byte
// indexes that stays in the processor's cache where a Go map would not.
// journal/block-execution.md compares the two.
package hashset

import (
	"hash/maphash"
	"math/bits"

	"nerova.example/ledger/protocol"
)

// seed keeps clients from searching for hashes that collide in the table. No result depends on it.
var seed = maphash.MakeSeed()

// Set is an insertion-ordered set of a fixed capacity.
type Set struct {
	hashes []protocol.Hash
	// table is at most half full. An entry is 1 plus an index into hashes, or 0 if empty.
	table []uint32
}

// New returns an empty set. Inserting more than capacity distinct hashes panics.
func New(capacity int) *Set { return NewIn(make([]protocol.Hash, capacity)) }

// NewIn is New with a capacity of len(storage), which it overwrites from the start.
// The caller may still insert the elements of storage, in order.
func NewIn(storage []protocol.Hash) *Set {
	return &Set{hashes: storage[:0:len(storage)], table: make([]uint32, 2<<bits.Len(uint(len(storage))))}
}

// Insert returns the index of hash in Hashes, and whether this call added it.
func (s *Set) Insert(hash *protocol.Hash) (index uint32, isAdded bool) {
	entry := s.findEntry(hash)
	if *entry != 0 {
		return *entry - 1, false
	}
	count := len(s.hashes)
	s.hashes = s.hashes[:count+1]
	s.hashes[count], *entry = *hash, uint32(count+1)
	return uint32(count), true
}

// FindIndex returns the index of hash in Hashes.
func (s *Set) FindIndex(hash *protocol.Hash) (index uint32, isFound bool) {
	entry := *s.findEntry(hash)
	return entry - 1, entry != 0
}

// findEntry returns the table entry of hash, or the empty one that it would take.
func (s *Set) findEntry(hash *protocol.Hash) *uint32 {
	mask := uint64(len(s.table) - 1)
	for probe := maphash.Bytes(seed, hash[:]); ; probe++ {
		if entry := &s.table[probe&mask]; *entry == 0 || s.hashes[*entry-1] == *hash {
			return entry
		}
	}
}

// Hashes returns the distinct hashes in order of first insertion.
func (s *Set) Hashes() []protocol.Hash { return s.hashes }
