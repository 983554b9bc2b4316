package api

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"nerova.example/ledger/internal/node/nodeinfo"
	"nerova.example/ledger/protocol"
)

// entryOutcome is an outcome that waits to be sent.
type entryOutcome struct {
	nodeinfo.Outcome
	entryIndex uint64
	// repeatCount further entries have the same refusal, so that excess load costs nothing for each entry.
	repeatCount uint32
	// nodeHeight was committed before the entry reached the backend.
	nodeHeight uint64
	// holdsQuota is true for the final outcome of an entry that counts as in flight.
	holdsQuota bool
}

// subscription is one call of Backend.Submit or Backend.Watch.
type subscription struct {
	firstEntryIndex uint64
	nodeHeight      uint64
	pendingCount    int
	cancel          func()
}

// tracker holds the entries of one call until their outcomes are sent. The node
// only appends to its queue, so a slow client never delays the node. Each entry
// holds quota until its outcome leaves the queue, which bounds the queue.
//
// Only the call's handler goroutine may use addEntries and close.
type tracker struct {
	backend        Backend
	inFlight       *allowance
	admissionSlots *semaphore.Weighted
	// changed signals new outcomes, and the first pending entry.
	changed        chan struct{}
	nextEntryIndex uint64

	mutex sync.Mutex
	// subscriptions holds those with pending entries. It is nil after close.
	subscriptions map[*subscription]struct{}
	queue         []entryOutcome
	heldCount     int
}

func newTracker(backend Backend, clientQuota *quota) *tracker {
	return &tracker{
		backend: backend, inFlight: &clientQuota.inFlight, admissionSlots: clientQuota.admissionSlots,
		changed: make(chan struct{}, 1), subscriptions: make(map[*subscription]struct{}),
	}
}

// addEntries submits transactions and watches hexIDs.
func (t *tracker) addEntries(ctx context.Context, transactions [][]byte, hexIDs []string) error {
	if count := len(transactions) + len(hexIDs); count > maxBatchEntries {
		return protocol.NewRefusal(protocol.RefusalOversized, "request has %d entries, maximum is %d", count, maxBatchEntries)
	}
	ids := make([]protocol.TransactionID, len(hexIDs))
	for index, text := range hexIDs {
		if err := ids[index].UnmarshalText([]byte(text)); err != nil {
			return protocol.NewRefusal(protocol.RefusalMalformed, "transaction_ids[%d]: %v", index, err)
		}
	}
	if len(transactions)+len(ids) >= minBulkEntryCount {
		if err := t.admissionSlots.Acquire(ctx, 1); err != nil {
			return err
		}
		defer t.admissionSlots.Release(1)
	}
	subscribeEntries(t, transactions, t.backend.Submit)
	subscribeEntries(t, ids, t.backend.Watch)
	return nil
}

// subscribeEntries passes the entries that fit the quota to the backend and refuses the rest.
func subscribeEntries[T any](t *tracker, entries []T, subscribe func([]T, func([]nodeinfo.Outcome)) func()) {
	firstEntryIndex := t.nextEntryIndex
	t.nextEntryIndex += uint64(len(entries))
	limit := t.inFlight.limit
	grantedCount := t.inFlight.acquireWithin(len(entries), func(used int) int {
		limit = min(limit, computeShare(t.backend, used))
		return limit
	})
	if grantedCount < len(entries) {
		t.refuseEntries(firstEntryIndex+uint64(grantedCount), t.nextEntryIndex, limit)
	}
	if grantedCount == 0 {
		return
	}
	added := &subscription{
		firstEntryIndex: firstEntryIndex, nodeHeight: t.backend.GetLastHeader().Header.Height, pendingCount: grantedCount,
	}
	t.mutex.Lock()
	t.heldCount += grantedCount
	if t.subscriptions[added] = struct{}{}; len(t.subscriptions) == 1 {
		sendSignal(t.changed)
	}
	t.mutex.Unlock()
	added.cancel = subscribe(entries[:grantedCount], func(outcomes []nodeinfo.Outcome) { t.deliverOutcomes(added, outcomes) })
}

func (t *tracker) refuseEntries(startIndex, endIndex uint64, limit int) {
	outcome := nodeinfo.Outcome{Refusal: newOverloadRefusal(limit, "transactions in flight")}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.queue = append(t.queue, entryOutcome{Outcome: outcome, entryIndex: startIndex, repeatCount: uint32(endIndex - startIndex - 1)})
	sendSignal(t.changed)
}

func (t *tracker) deliverOutcomes(source *subscription, outcomes []nodeinfo.Outcome) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.subscriptions == nil {
		return
	}
	for _, outcome := range outcomes {
		t.queue = append(t.queue, entryOutcome{
			Outcome: outcome, entryIndex: source.firstEntryIndex + uint64(outcome.Index),
			nodeHeight: source.nodeHeight, holdsQuota: !outcome.IsDisputed,
		})
		if !outcome.IsDisputed {
			source.pendingCount--
		}
	}
	if source.pendingCount == 0 {
		delete(t.subscriptions, source)
	}
	sendSignal(t.changed)
}

// takeOutcomes removes up to maxCount outcomes from the queue.
func (t *tracker) takeOutcomes(maxCount int) []entryOutcome {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	outcomes := t.queue[:min(maxCount, len(t.queue))]
	if t.queue = t.queue[len(outcomes):]; len(t.queue) == 0 {
		t.queue = nil // An idle stream must not retain receipts.
	}
	releasedCount := 0
	for _, outcome := range outcomes {
		if outcome.holdsQuota {
			releasedCount++
		}
	}
	t.heldCount -= releasedCount
	t.inFlight.release(releasedCount)
	return outcomes
}

// getState returns the length of the queue, and whether more outcomes will arrive.
func (t *tracker) getState() (queuedCount int, hasPending bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.queue), len(t.subscriptions) > 0
}

func (t *tracker) close() {
	t.mutex.Lock()
	subscriptions := t.subscriptions
	t.subscriptions, t.queue = nil, nil
	t.inFlight.release(t.heldCount)
	t.mutex.Unlock()
	for pending := range subscriptions {
		if pending.cancel != nil { // It is nil if the backend panicked.
			pending.cancel()
		}
	}
}

func sendSignal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
