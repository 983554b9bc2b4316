package node

import (
	"slices"
	"sync"

	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/protocol"
)

// batch is one call of Submit or Watch. The mutex of waiters guards its fields.
type batch struct {
	deliver func([]nodeinfo.Outcome)
	ids     []protocol.TransactionID
	// ready collects the outcomes of one delivery.
	ready []nodeinfo.Outcome
}

type waiter struct {
	batch *batch
	index int
}

// waiters routes each final outcome, exactly once, to every batch that awaits it.
// The API bounds their number by its limits on transactions in flight.
type waiters struct {
	mutex sync.Mutex
	byID  map[protocol.TransactionID][]waiter
	// touched lists the batches with ready outcomes.
	touched []*batch
}

func newWaiters() *waiters { return &waiters{byID: map[protocol.TransactionID][]waiter{}} }

// add awaits ids[i] as index indexes[i] of a new batch.
func (w *waiters) add(ids []protocol.TransactionID, indexes []int, deliver func([]nodeinfo.Outcome)) (cancel func()) {
	added := &batch{deliver: deliver, ids: ids}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for position, id := range ids {
		w.byID[id] = append(w.byID[id], waiter{batch: added, index: indexes[position]})
	}
	return func() { w.remove(added) }
}

func (w *waiters) remove(canceled *batch) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, id := range canceled.ids {
		if remaining := slices.DeleteFunc(w.byID[id], func(entry waiter) bool { return entry.batch == canceled }); len(remaining) > 0 {
			w.byID[id] = remaining
		} else {
			delete(w.byID, id)
		}
	}
}

// resolveBlock delivers in parts. The first results have waited longest, and
// their receipts are sent while the later ones are built.
func (w *waiters) resolveBlock(block *blockReceipts) {
	const receiptsPerDelivery = 512
	for index := 0; index < len(block.results); {
		w.deliverAfter(func() {
			for count := 0; index < len(block.results) && count < receiptsPerDelivery; index++ {
				if id := block.results[index].ID; w.byID[id] != nil {
					w.collectOutcome(id, nodeinfo.Outcome{Receipt: block.buildReceipt(index)})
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
		for id := range w.byID {
			if refusal := check(id); refusal != nil {
				w.collectOutcome(id, nodeinfo.Outcome{Refusal: refusal, WasAdmitted: true})
			}
		}
	})
}

func (w *waiters) refuseAll(refusal *protocol.Refusal) {
	w.refuseIf(func(protocol.TransactionID) *protocol.Refusal { return refusal })
}

func (w *waiters) collectOutcome(id protocol.TransactionID, outcome nodeinfo.Outcome) {
	for _, entry := range w.byID[id] {
		if len(entry.batch.ready) == 0 {
			w.touched = append(w.touched, entry.batch)
		}
		outcome.Index = entry.index
		entry.batch.ready = append(entry.batch.ready, outcome)
	}
	if !outcome.IsDisputed {
		delete(w.byID, id)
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
