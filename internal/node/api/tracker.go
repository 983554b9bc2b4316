package api

import (
	"context"
	"sync"
	"time"

	"nerova.example/ledger/internal/nodeinfo"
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
	// usage ends when the outcome is sent. It is zero unless the outcome is final.
	usage usage
	// isWatched means that the client sent only the ID.
	isWatched bool
}

// getHeight returns the height of the receipt, or 0 without one.
func (o entryOutcome) getHeight() uint64 {
	if o.Receipt == nil {
		return 0
	}
	return o.Receipt.Block.Header.Height
}

// usage is what entries hold of their client's quota.
type usage struct{ memorySize, transactionCount int }

// subscription is one call of Backend.Submit or Backend.Watch.
type subscription struct {
	firstEntryIndex uint64
	nodeHeight      uint64
	pendingCount    int
	entryUsage      usage
	// answerCost sums estimateAnswerCost over the outcomes so far.
	answerCost time.Duration
	// cancel is nil until the backend has delivered the outcomes that it knew at once.
	cancel func()
}

func (s *subscription) isWatch() bool { return s.entryUsage.transactionCount == 0 }

// tracker holds the entries of one call until their outcomes are sent. The node
// only appends to its queue, so a slow client never delays the node. Each entry
// holds quota until its outcome leaves the queue, which bounds the queue. A
// transaction stays in the mempool after its call, so it holds quota until it is decided.
//
// One goroutine at a time may reserve entries, and one may admit them. close follows both.
type tracker struct {
	backend Backend
	call    *call
	quota   *quota
	// changed signals new outcomes, and the first pending entry.
	changed        chan struct{}
	nextEntryIndex uint64

	mutex sync.Mutex
	// subscriptions holds those with pending entries.
	subscriptions map[*subscription]struct{}
	queue         []entryOutcome
	held          usage
	isClosed      bool
}

func (s *service) newTracker(ctx context.Context) *tracker {
	return &tracker{
		backend: s.backend, call: getCall(ctx), quota: getQuota(ctx),
		changed: make(chan struct{}, 1), subscriptions: make(map[*subscription]struct{}),
	}
}

// holdEntries takes size bytes of the client's memory, or returns false.
func (t *tracker) holdEntries(size int) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if size > 0 && !t.quota.memory.acquire(size, selectShare(t.held.memorySize+size)) {
		return false
	}
	t.held.memorySize += size
	return true
}

// refuseEntries returns the error that ends the call if even the refusal exceeds the client's memory.
func (t *tracker) refuseEntries(firstEntryIndex uint64, count int, refusal *protocol.Refusal) error {
	if !t.quota.memory.acquire(entrySize, fullShare) {
		return newRefusalError(newMemoryRefusal(&t.quota.memory))
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.held.memorySize += entrySize
	t.queue = append(t.queue, entryOutcome{
		Outcome: nodeinfo.Outcome{Refusal: refusal}, entryIndex: firstEntryIndex, repeatCount: uint32(count - 1), usage: usage{memorySize: entrySize},
	})
	sendSignal(t.changed)
	return nil
}

func (t *tracker) deliverOutcomes(source *subscription, outcomes []nodeinfo.Outcome) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if _, isSubscribed := t.subscriptions[source]; !isSubscribed {
		return
	}
	for _, outcome := range outcomes {
		queued := entryOutcome{Outcome: outcome, entryIndex: source.firstEntryIndex + uint64(outcome.Index), nodeHeight: source.nodeHeight}
		if queued.isWatched = source.isWatch(); !outcome.IsDisputed {
			queued.usage = source.entryUsage
			source.pendingCount--
			source.answerCost += estimateAnswerCost(outcome)
		}
		if t.isClosed {
			t.releaseUsage(queued.usage)
		} else {
			t.queue = append(t.queue, queued)
		}
	}
	if source.cancel != nil && outcomes[0].Receipt != nil {
		t.call.isProductive.Store(true)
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
	var released usage
	for _, outcome := range outcomes {
		released.memorySize += outcome.usage.memorySize
		released.transactionCount += outcome.usage.transactionCount
	}
	t.releaseUsage(released)
	return outcomes
}

// releaseUsage requires the mutex.
func (t *tracker) releaseUsage(released usage) {
	t.held.memorySize -= released.memorySize
	t.held.transactionCount -= released.transactionCount
	t.quota.memory.release(released.memorySize)
	t.quota.inFlight.release(released.transactionCount)
}

// getState returns the length of the queue, and whether more outcomes will arrive.
func (t *tracker) getState() (queuedCount int, hasPending bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.queue), len(t.subscriptions) > 0
}

// close releases everything but the pending transactions.
func (t *tracker) close() {
	t.mutex.Lock()
	released := t.held
	var cancellations []func()
	for pending := range t.subscriptions {
		switch {
		case pending.cancel == nil: // The backend panicked.
			delete(t.subscriptions, pending)
		case pending.isWatch():
			delete(t.subscriptions, pending)
			cancellations = append(cancellations, pending.cancel)
		default:
			released.memorySize -= pending.pendingCount * pending.entryUsage.memorySize
			released.transactionCount -= pending.pendingCount
		}
	}
	t.isClosed, t.queue = true, nil
	t.releaseUsage(released)
	t.mutex.Unlock()
	for _, cancel := range cancellations {
		cancel()
	}
}

func sendSignal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
