package blocklog

import (
	"encoding/binary"
	"math/bits"

	"nerova.example/ledger/protocol"
)

const (
	hashBits   = 56
	heightBits = 23
	indexBits  = 17
	entrySize  = (hashBits + heightBits + indexBits) / 8

	minTableCapacity = 4
)

// An entry can address every transaction of a block, and every height of a validity window in
// either direction, because block time advances by at least 1 ms per height.
const (
	_ uint = 1<<indexBits - protocol.MaxBlockTransactions
	_ uint = 1<<(heightBits-1) - protocol.MaxValidityMs - bucketDurationMs
)

// mixWords is a keyed multiply-and-fold hash. It is part of the file format.
func mixWords(seed, first, second uint64) uint64 {
	const goldenRatio = 0x9E3779B97F4A7C15
	key := seed * goldenRatio
	high, low := bits.Mul64(first^key, second^bits.RotateLeft64(key, 32))
	return high ^ low
}

// hashID is never zero, which denotes an empty slot. The digest is already uniform; the key stops
// a client from searching for IDs that fall into the same slots.
func hashID(seed uint64, id *protocol.TransactionID) uint64 {
	return max(mixWords(seed, binary.BigEndian.Uint64(id[8:]), binary.BigEndian.Uint64(id[16:]))>>(64-hashBits), 1)
}

// entry packs an ID's hash, the low bits of its height and its index into 12 bytes. A match is
// only a candidate until the ID stored at that location confirms it.
type entry struct{ high, middle, low uint32 }

func newEntry(hash uint64, location Location) entry {
	packed := location.Height%(1<<heightBits)<<indexBits | uint64(location.Index)
	return entry{uint32(hash >> 24), uint32(hash<<8 | packed>>32), uint32(packed)}
}

func (e entry) getHash() uint64 { return uint64(e.high)<<24 | uint64(e.middle>>8) }

// getLocation completes the height to the one nearest to referenceHeight.
func (e entry) getLocation(referenceHeight uint64) Location {
	packed := uint64(e.middle)<<32 | uint64(e.low)
	distance := int64(packed>>indexBits-referenceHeight) << (64 - heightBits) >> (64 - heightBits)
	return Location{Height: referenceHeight + uint64(distance), Index: e.low % (1 << indexBits)}
}

// table is a linear-probing hash table that keeps its entries in hash order. A miss therefore
// ends at the first larger hash, and the table can be written as a sorted run without sorting.
// A full table of the maximum size splits on the next hash bit, which bounds every rehash.
type table struct {
	// slots has no pointers. Probing does not wrap around, so it may be longer than capacity.
	slots    []entry
	capacity int
	count    int
	// depth is the number of leading hash bits that all entries share.
	depth    int
	children *[2]table
}

func newTable(capacity, depth int) table {
	return table{slots: make([]entry, capacity, capacity+min(capacity/4, 64)), capacity: capacity, depth: depth}
}

// alignHash moves the first bit that distinguishes this table's entries to the top.
func (t *table) alignHash(hash uint64) uint64 { return hash << (64 - hashBits + t.depth) }

func (t *table) findLeaf(hash uint64) *table {
	for t.children != nil {
		t = &t.children[t.alignHash(hash)>>63]
	}
	return t
}

func (t *table) computeHomeIndex(hash uint64) int {
	homeIndex, _ := bits.Mul64(t.alignHash(hash), uint64(t.capacity))
	return int(homeIndex)
}

// findSlot returns the index at which the entries with hash start or would be inserted.
func (t *table) findSlot(hash uint64) int {
	index := t.computeHomeIndex(hash)
	// The subtraction turns the hash of an empty slot into the maximum.
	for index < len(t.slots) && t.slots[index].getHash()-1 < hash-1 {
		index++
	}
	return index
}

func (t *table) findEntries(hash uint64) []entry {
	leaf := t.findLeaf(hash)
	start := leaf.findSlot(hash)
	end := start
	for end < len(leaf.slots) && leaf.slots[end].getHash() == hash {
		end++
	}
	return leaf.slots[start:end]
}

func (t *table) insertEntry(added entry, maxCapacity int) {
	leaf := t.findLeaf(added.getHash())
	leaf.storeEntry(added)
	if isOverloaded(leaf.count, leaf.capacity) {
		leaf.doubleCapacity(maxCapacity)
	}
}

func isOverloaded(count, capacity int) bool { return count*4 > capacity*3 }

func (t *table) storeEntry(added entry) {
	t.count++
	for index := t.findSlot(added.getHash()); index < len(t.slots); index++ {
		if added, t.slots[index] = t.slots[index], added; added.getHash() == 0 {
			return
		}
	}
	t.slots = append(t.slots, added)
}

func (t *table) doubleCapacity(maxCapacity int) {
	slots := t.slots
	if t.capacity < maxCapacity || t.depth == hashBits {
		*t = newTable(2*t.capacity, t.depth)
	} else {
		*t = table{depth: t.depth, children: &[2]table{newTable(t.capacity, t.depth+1), newTable(t.capacity, t.depth+1)}}
	}
	for _, moved := range slots {
		if hash := moved.getHash(); hash != 0 {
			t.findLeaf(hash).storeEntry(moved)
		}
	}
}

func (t *table) appendLeaves(leaves []*table) []*table {
	if t.children == nil {
		return append(leaves, t)
	}
	return t.children[1].appendLeaves(t.children[0].appendLeaves(leaves))
}

// collectEntries returns the entries of a leaf in hash order.
func (t *table) collectEntries() []entry {
	entries := make([]entry, 0, t.count)
	for _, slot := range t.slots {
		if slot.getHash() != 0 {
			entries = append(entries, slot)
		}
	}
	return entries
}
