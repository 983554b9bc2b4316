package rules

import (
	"fmt"

	"nerova.example/ledger/internal/platform/hashset"
	"nerova.example/ledger/internal/platform/parallel"
	"nerova.example/ledger/internal/platform/prefetch"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/trie"
)

// Capacity hints: the keys of a transfer and the size of a balance.
const (
	typicalKeyCount  = 3
	typicalValueSize = 2 * protocol.AmountSize
)

// prefetchDistance values are loaded ahead, because a reader stores them in another order.
const prefetchDistance = 16

// span locates a value in the arena. An empty span is no value.
type span struct{ start, end uint32 }

// access is one transaction's use of one key. after is empty unless it wrote.
type access struct {
	slot          uint32
	before, after span
}

// overlay holds every value that a block reads or writes. Each distinct key has
// a slot, so the serial phase of execution needs no lookup. Its slices contain
// no pointers, so the garbage collector does not scan them.
type overlay struct {
	reader StateReader
	slots  *hashset.Set
	// keys and latest are indexed by slot.
	keys   []protocol.Hash
	latest []span
	// arena holds the committed values, then from writtenOffset the written ones.
	arena         codec.Writer
	writtenOffset uint32
	// Transaction i owns accesses[accessOffsets[i]:accessOffsets[i+1]].
	accesses      []access
	accessOffsets []uint32
}

// loadOverlay reads each distinct key of steps once, in one batch.
func loadOverlay(openReader OpenReaderFunc, steps []step) (_ *overlay, err error) {
	o := &overlay{accessOffsets: make([]uint32, len(steps)+1)}
	for index, step := range steps {
		o.accessOffsets[index+1] = o.accessOffsets[index] + uint32(len(step.keys))
	}
	o.assignSlots(steps)
	if o.reader, err = openReader(len(o.keys)); err != nil {
		return nil, err
	}
	values, err := o.reader.GetMany(o.keys)
	if err != nil {
		return nil, fmt.Errorf("read state for execution: %w", err)
	}
	o.arena = make(codec.Writer, 0, typicalValueSize*(len(o.keys)+len(o.accesses)))
	o.latest = make([]span, len(o.keys))
	for slot := range o.keys {
		prefetch.Bytes(values[min(slot+prefetchDistance, len(values)-1)])
		o.latest[slot] = o.storeValue(values[slot])
	}
	o.writtenOffset = uint32(len(o.arena))
	return o, nil
}

// assignSlots numbers the distinct keys in order of first use.
func (o *overlay) assignSlots(steps []step) {
	accessCount := o.accessOffsets[len(steps)]
	keys := make([]protocol.Hash, accessCount)
	_ = parallel.ForEachRange(len(steps), 4*minChunkSize, func(start, end int) error {
		for index := start; index < end; index++ {
			copy(keys[o.accessOffsets[index]:], steps[index].keys)
		}
		return nil
	})
	o.slots, o.accesses = hashset.NewIn(keys), make([]access, accessCount)
	for index, slot := range o.slots.InsertAll(keys) {
		o.accesses[index].slot = slot
	}
	o.keys = o.slots.Hashes()
}

// readValue returns the latest value of any key outside the system state.
func (o *overlay) readValue(key protocol.Hash) ([]byte, error) {
	if slot, hasSlot := o.slots.FindIndex(&key); hasSlot {
		return o.getValue(o.latest[slot]), nil
	}
	values, err := o.reader.GetMany([]protocol.Hash{key})
	if err != nil {
		return nil, err
	}
	return values[0], nil
}

func (o *overlay) getValue(location span) []byte {
	if location.start == location.end {
		return nil
	}
	return o.arena[location.start:location.end:location.end]
}

func (o *overlay) storeValue(value []byte) span {
	start := len(o.arena)
	o.arena.Fixed(value)
	return o.getSpanFrom(start)
}

// storeDeletion returns an empty span that counts as written, because it lies beyond writtenOffset.
func (o *overlay) storeDeletion() span {
	o.arena.Uint8(0)
	return o.getSpanFrom(len(o.arena))
}

func (o *overlay) getSpanFrom(start int) span {
	return span{start: uint32(start), end: uint32(len(o.arena))}
}

func (o *overlay) isWritten(location span) bool { return location.end > o.writtenOffset }

func (o *overlay) getAccesses(transactionIndex int) []access {
	return o.accesses[o.accessOffsets[transactionIndex]:o.accessOffsets[transactionIndex+1]]
}

func (o *overlay) beginTransaction(transactionIndex int) []access {
	accesses := o.getAccesses(transactionIndex)
	for index := range accesses {
		accesses[index].before = o.latest[accesses[index].slot]
	}
	return accesses
}

func (o *overlay) endTransaction(transactionIndex int, hasSucceeded bool) {
	accesses := o.getAccesses(transactionIndex)
	for index, access := range accesses {
		if !hasSucceeded {
			accesses[index].after = span{}
		} else if o.isWritten(access.after) {
			o.latest[access.slot] = access.after
		}
	}
}

func (o *overlay) appendStateChanges(changes []StateChange, transactionIndex int) []StateChange {
	for _, access := range o.getAccesses(transactionIndex) {
		if o.isWritten(access.after) {
			changes = append(changes, StateChange{Key: o.keys[access.slot], Before: o.getValue(access.before), After: o.getValue(access.after)})
		}
	}
	return changes
}

func (o *overlay) encodeStateChanges(w *codec.Writer, transactionIndex int) {
	for _, access := range o.getAccesses(transactionIndex) {
		if o.isWritten(access.after) {
			encodeStateChange(w, &o.keys[access.slot], o.getValue(access.before), o.getValue(access.after))
		}
	}
}

func (o *overlay) listWrites() []trie.Entry {
	writes := make([]trie.Entry, 0, len(o.keys))
	for slot, location := range o.latest {
		if o.isWritten(location) {
			writes = append(writes, trie.Entry{Key: o.keys[slot], Value: o.getValue(location)})
		}
	}
	return writes
}
