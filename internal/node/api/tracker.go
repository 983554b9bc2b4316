package api

import (
	"context"
	"sync"
	"time"

	"nerova.example/ledger/internal/nodeinfo"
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
	// answerCost sums estimateAnswerCost over the outcomes so far.
	answerCost time.Duration
	cancel     func()
}

// tracker holds the entries of one call until their outcomes are sent. The node
// only appends to its queue, so a slow client never delays the node. Each entry
// holds quota until its outcome leaves the queue, which bounds the queue.
//
// One goroutine at a time may reserve entries, and one may admit them. close follows both.
type tracker struct {
	backend Backend
	quota   *quota
	// changed signals new outcomes, and the first pending entry.
	changed        chan struct{}
	nextEntryIndex uint64

	mutex sync.Mutex
	// subscriptions holds those with pending entries. It is nil after close.
	subscriptions map[*subscription]struct{}
	queue         []entryOutcome
	heldCount     int
}

func (s *service) newTracker(ctx context.Context) *tracker {
	return &tracker{
		backend: s.backend, quota: getQuota(ctx),
		changed: make(chan struct{}, 1), subscriptions: make(map[*subscription]struct{}),
	}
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
			source.answerCost += estimateAnswerCost(outcome)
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
	t.quota.inFlight.release(releasedCount)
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
	t.quota.inFlight.release(t.heldCount)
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
