// Package idmap maps transaction IDs to values. With 100,000 entries, a Go map takes three or
// four dependent cache misses for each operation. This one takes two, which Prefetch overlaps
// with those of other operations.
// journal/serial-work.md compares the two.
package idmap

import (
	"hash/maphash"

	"nerova.example/ledger/internal/platform/prefetch"
	"nerova.example/ledger/protocol"
)

// PrefetchDistance is the number of operations by which Prefetch should precede the use of an ID.
const PrefetchDistance = 16

const minSlotCount = 16

// seed keeps clients from searching for IDs that collide. No result depends on it.
var seed = maphash.MakeSeed()

// slot is empty if its entryNumber, which is 1 plus an index into entries, is 0.
type slot struct{ hash, entryNumber uint32 }

type entry[V any] struct {
	id     protocol.TransactionID
	value  V
	isUsed bool
}

// Map is not safe for concurrent use. Its zero value is empty, and it never shrinks.
type Map[V any] struct {
	// slots is a linear-probing table that is at most half full. Its length is 0 or a power of two.
	slots       []slot
	entries     []entry[V]
	freeIndexes []uint32
	// prefetchedHashes is a ring of the last calls of Prefetch, whose slots have arrived when they are replaced.
	prefetchedHashes [PrefetchDistance / 2]uint32
	prefetchCount    uint
}

func computeHash(id *protocol.TransactionID) uint32 { return uint32(maphash.Bytes(seed, id[:])) }

// Len returns the number of IDs.
func (m *Map[V]) Len() int { return len(m.entries) - len(m.freeIndexes) }

// Prefetch starts to load the slot of id, and the entry of an earlier call's ID.
func (m *Map[V]) Prefetch(id protocol.TransactionID) {
	if len(m.slots) == 0 {
		return
	}
	earlier := &m.prefetchedHashes[m.prefetchCount%uint(len(m.prefetchedHashes))]
	for index := *earlier & m.getMask(); m.slots[index].entryNumber != 0; index = (index + 1) & m.getMask() {
		if m.slots[index].hash == *earlier {
			prefetch.Value(&m.entries[m.slots[index].entryNumber-1])
			break
		}
	}
	*earlier, m.prefetchCount = computeHash(&id), m.prefetchCount+1
	prefetch.Value(&m.slots[*earlier&m.getMask()])
}

func (m *Map[V]) getMask() uint32 { return uint32(len(m.slots) - 1) }

// findSlot returns the index of the slot of id, or of the empty one that it would take.
func (m *Map[V]) findSlot(id *protocol.TransactionID, hash uint32) uint32 {
	for index := hash & m.getMask(); ; index = (index + 1) & m.getMask() {
		if found := m.slots[index]; found.entryNumber == 0 || found.hash == hash && m.entries[found.entryNumber-1].id == *id {
			return index
		}
	}
}

// Find returns the value of id, or the zero value and false.
func (m *Map[V]) Find(id protocol.TransactionID) (value V, isFound bool) {
	if m.Len() == 0 {
		return value, false
	}
	if number := m.slots[m.findSlot(&id, computeHash(&id))].entryNumber; number != 0 {
		return m.entries[number-1].value, true
	}
	return value, false
}

// Get returns the value of id, or the zero value.
func (m *Map[V]) Get(id protocol.TransactionID) V {
	value, _ := m.Find(id)
	return value
}

// Set adds id or replaces its value.
func (m *Map[V]) Set(id protocol.TransactionID, value V) {
	if 2*m.Len() >= len(m.slots) {
		m.doubleSlots()
	}
	hash := computeHash(&id)
	target := &m.slots[m.findSlot(&id, hash)]
	if target.entryNumber == 0 {
		*target = slot{hash: hash, entryNumber: m.allocateEntry() + 1}
	}
	m.entries[target.entryNumber-1] = entry[V]{id: id, value: value, isUsed: true}
}

func (m *Map[V]) allocateEntry() (index uint32) {
	if count := len(m.freeIndexes); count > 0 {
		prefetch.Value(&m.entries[m.freeIndexes[max(0, count-PrefetchDistance)]])
		index, m.freeIndexes = m.freeIndexes[count-1], m.freeIndexes[:count-1]
		return index
	}
	m.entries = append(m.entries, entry[V]{})
	return uint32(len(m.entries) - 1)
}

// doubleSlots also reserves the entries, which append would copy more often.
func (m *Map[V]) doubleSlots() {
	previous := m.slots
	m.slots = make([]slot, max(minSlotCount, 2*len(previous)))
	m.entries = append(make([]entry[V], 0, len(m.slots)/2), m.entries...)
	for _, moved := range previous {
		if moved.entryNumber == 0 {
			continue
		}
		index := moved.hash & m.getMask()
		for m.slots[index].entryNumber != 0 {
			index = (index + 1) & m.getMask()
		}
		m.slots[index] = moved
	}
}

// Delete removes id, if it is present.
func (m *Map[V]) Delete(id protocol.TransactionID) {
	if m.Len() == 0 {
		return
	}
	mask, emptyIndex := m.getMask(), m.findSlot(&id, computeHash(&id))
	number := m.slots[emptyIndex].entryNumber
	if number == 0 {
		return
	}
	m.entries[number-1], m.freeIndexes = entry[V]{}, append(m.freeIndexes, number-1)
	// A search ends at an empty slot, so each later slot whose search passes emptyIndex moves there.
	for index := (emptyIndex + 1) & mask; m.slots[index].entryNumber != 0; index = (index + 1) & mask {
		if (index-m.slots[index].hash)&mask >= (index-emptyIndex)&mask {
			m.slots[emptyIndex], emptyIndex = m.slots[index], index
		}
	}
	m.slots[emptyIndex] = slot{}
	if m.Len() == 0 {
		m.entries, m.freeIndexes = m.entries[:0], m.freeIndexes[:0]
	}
}

// IDs iterates over the IDs, in an order that depends only on the calls of Set and Delete. yield may call Delete.
func (m *Map[V]) IDs(yield func(protocol.TransactionID) bool) {
	for index := 0; index < len(m.entries); index++ {
		if m.entries[index].isUsed && !yield(m.entries[index].id) {
			return
		}
	}
}
