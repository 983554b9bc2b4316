package node

import (
	"encoding/binary"
	"sync"

	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/platform/idmap"
	"nerova.example/ledger/protocol"
)

// batch is one call of Submit or Watch. The mutex of waiters guards its fields.
type batch struct {
	deliver func([]nodeinfo.Outcome)
	// ready collects the outcomes of one delivery.
	ready []nodeinfo.Outcome
}

// waiter is an element of the circular list of the entries that await one ID.
// A client can repeat an ID, so removing a waiter must not search that list.
type waiter struct {
	batch *batch
	index int
	// previous and next are nil after the final outcome or the cancellation.
	previous, next *waiter
}

// waiters routes each final outcome, exactly once, to every batch that awaits it.
// The API's memory budget bounds their number.
type waiters struct {
	mutex sync.Mutex
	// byID holds the oldest waiter of each ID.
	byID idmap.Map[*waiter]
	// touched lists the batches with ready outcomes.
	touched []*batch
}

func newWaiters() *waiters { return &waiters{} }

// add awaits ids[i] as index indexes[i] of a new batch.
func (w *waiters) add(ids []protocol.TransactionID, indexes []int, deliver func([]nodeinfo.Outcome)) (cancel func()) {
	added, entries := &batch{deliver: deliver}, make([]waiter, len(ids))
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for position, id := range ids {
		w.byID.Prefetch(ids[min(position+idmap.PrefetchDistance, len(ids)-1)])
		entries[position] = waiter{batch: added, index: indexes[position]}
		w.linkWaiter(id, &entries[position])
	}
	return func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		for position, id := range ids {
			w.unlinkWaiter(id, &entries[position])
		}
	}
}

func (w *waiters) linkWaiter(id protocol.TransactionID, entry *waiter) {
	first := w.byID.Get(id)
	if first == nil {
		w.byID.Set(id, entry)
		entry.previous, entry.next = entry, entry
		return
	}
	entry.previous, entry.next = first.previous, first
	entry.previous.next, first.previous = entry, entry
}

func (w *waiters) unlinkWaiter(id protocol.TransactionID, entry *waiter) {
	switch {
	case entry.next == nil:
		return
	case entry.next == entry:
		w.byID.Delete(id)
	case w.byID.Get(id) == entry:
		w.byID.Set(id, entry.next)
	}
	entry.previous.next, entry.next.previous = entry.next, entry.previous
	entry.previous, entry.next = nil, nil
}

// idFilter is a bit set over the last two bytes of IDs. nil may contain every ID.
type idFilter [1 << 16 / 64]uint64

func computeFilterBit(id *protocol.TransactionID) (wordIndex uint16, mask uint64) {
	bitIndex := binary.LittleEndian.Uint16(id[len(id)-2:])
	return bitIndex / 64, 1 << (bitIndex % 64)
}

func (f *idFilter) mayContain(id *protocol.TransactionID) bool {
	wordIndex, mask := computeFilterBit(id)
	return f == nil || f[wordIndex]&mask != 0
}

// buildFilter saves most of lookupCount map lookups if few IDs are awaited, and otherwise returns nil.
func (w *waiters) buildFilter(lookupCount int) *idFilter {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if 4*w.byID.Len() >= lookupCount {
		return nil
	}
	filter := new(idFilter)
	for id := range w.byID.IDs {
		wordIndex, mask := computeFilterBit(&id)
		filter[wordIndex] |= mask
	}
	return filter
}

// resolveBlock delivers in parts. The first results have waited longest, and
// their receipts are sent while the later ones are built.
func (w *waiters) resolveBlock(block *blockReceipts) {
	const receiptsPerDelivery = 512
	filter := w.buildFilter(len(block.results))
	for index := 0; index < len(block.results); {
		w.deliverAfter(func() {
			for count := 0; index < len(block.results) && count < receiptsPerDelivery; index++ {
				if later := &block.results[min(index+idmap.PrefetchDistance, len(block.results)-1)].ID; filter.mayContain(later) {
					w.byID.Prefetch(*later)
				}
				if id := &block.results[index].ID; filter.mayContain(id) && w.byID.Get(*id) != nil {
					w.collectOutcome(*id, nodeinfo.Outcome{Receipt: block.buildReceipt(index)})
					count++
				}
			}
		})
	}
}

func (w *waiters) resolveReceipt(receipt *protocol.Receipt) {
	w.deliverAfter(func() { w.collectOutcome(receipt.Result.ID, nodeinfo.Outcome{Receipt: receipt}) })
}

func (w *waiters) reportDisputed(ids []protocol.TransactionID) {
	w.deliverAfter(func() {
		for _, id := range ids {
			w.collectOutcome(id, nodeinfo.Outcome{IsDisputed: true})
		}
	})
}

func (w *waiters) refuseIf(check func(protocol.TransactionID) *protocol.Refusal) {
	w.deliverAfter(func() {
		for id := range w.byID.IDs {
			if refusal := check(id); refusal != nil {
				w.collectOutcome(id, nodeinfo.Outcome{Refusal: refusal, WasAdmitted: true})
			}
		}
	})
}

func (w *waiters) refuseID(id protocol.TransactionID, refusal *protocol.Refusal) {
	w.deliverAfter(func() { w.collectOutcome(id, nodeinfo.Outcome{Refusal: refusal, WasAdmitted: true}) })
}

func (w *waiters) refuseAll(refusal *protocol.Refusal) {
	w.refuseIf(func(protocol.TransactionID) *protocol.Refusal { return refusal })
}

func (w *waiters) collectOutcome(id protocol.TransactionID, outcome nodeinfo.Outcome) {
	first := w.byID.Get(id)
	for entry, hasEntry := first, first != nil; hasEntry; hasEntry = entry != first {
		if len(entry.batch.ready) == 0 {
			w.touched = append(w.touched, entry.batch)
		}
		outcome.Index = entry.index
		entry.batch.ready = append(entry.batch.ready, outcome)
		next := entry.next
		if !outcome.IsDisputed {
			entry.previous, entry.next = nil, nil
		}
		entry = next
	}
	if !outcome.IsDisputed {
		w.byID.Delete(id)
	}
}

// deliverAfter runs collectOutcomes under the mutex and delivers without it, so
// that a delivery may cancel its own batch.
func (w *waiters) deliverAfter(collectOutcomes func()) {
	w.mutex.Lock()
	collectOutcomes()
	deliveries := make([]batch, len(w.touched))
	for position, touched := range w.touched {
		deliveries[position], touched.ready = *touched, nil
	}
	w.touched = nil
	w.mutex.Unlock()
	for _, delivery := range deliveries {
		delivery.deliver(delivery.ready)
	}
}
