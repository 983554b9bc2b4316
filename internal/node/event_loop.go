package node

import (
	"context"
	"errors"
	"sync"
	"time"

	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/platform/background"
)

// Queue lengths of the event loop. A full queue blocks the connection's reader,
// which slows the sender through TCP.
const (
	urgentQueueLength = 4096
	syncQueueLength   = 16
	bulkQueueLength   = 64
)

// eventLoop serializes all calls of the replica. Consensus messages and finished
// work go before transactions and blocks, so client load cannot delay a vote. Downloaded
// blocks have their own queue, so that live shards cannot delay a node that is behind.
type eventLoop struct {
	startedAt          time.Time
	timer              *time.Timer
	urgent, sync, bulk chan func()
	// signed holds the signer's reply. It precedes all other events, because the peers wait for this node's vote.
	signed chan func()
	// advanceRequests holds a value while a call of RequestAdvance is unanswered.
	advanceRequests chan struct{}
	workers         sync.WaitGroup
	lifetime        context.Context
	// stop ends run with the given error.
	stop context.CancelCauseFunc
}

func newEventLoop() *eventLoop {
	loop := &eventLoop{
		startedAt: time.Now(), timer: time.NewTimer(0), signed: make(chan func(), 1), advanceRequests: make(chan struct{}, 1),
		urgent: make(chan func(), urgentQueueLength), sync: make(chan func(), syncQueueLength), bulk: make(chan func(), bulkQueueLength),
	}
	loop.lifetime, loop.stop = context.WithCancelCause(context.Background())
	return loop
}

func (l *eventLoop) run(handleTimer func()) error {
	handleTimer()
	for l.lifetime.Err() == nil {
		select {
		case event := <-l.signed:
			event()
		case event := <-l.urgent:
			l.runAfterSigned(event)
		case event := <-l.sync:
			l.runAfterUrgent(event)
		case event := <-l.bulk:
			l.runAfterUrgent(event)
		case <-l.timer.C:
			l.runAfterSigned(handleTimer)
		case <-l.advanceRequests:
			l.runAfterUrgent(handleTimer)
		case <-l.lifetime.Done():
		}
	}
	if err := context.Cause(l.lifetime); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

func (l *eventLoop) runAfterUrgent(event func()) {
	for range len(l.urgent) {
		l.runAfterSigned(<-l.urgent)
	}
	l.runAfterSigned(event)
}

func (l *eventLoop) runAfterSigned(event func()) {
	if len(l.signed) > 0 {
		(<-l.signed)()
	}
	event()
}

// post queues event, or drops it if the loop has stopped.
func (l *eventLoop) post(queue chan func(), event func()) {
	select {
	case queue <- event:
	case <-l.lifetime.Done():
	}
}

func (l *eventLoop) IsBusy() bool { return len(l.sync) > 0 || background.IsProcessBusy() }

func (l *eventLoop) Now() time.Duration { return time.Since(l.startedAt) }

func (l *eventLoop) WallTimeMs() uint64 { return uint64(time.Now().UnixMilli()) }

func (l *eventLoop) SetTimer(deadline time.Duration) { l.timer.Reset(deadline - l.Now()) }

func (l *eventLoop) RequestAdvance() {
	select {
	case l.advanceRequests <- struct{}{}:
	default:
	}
}

func (l *eventLoop) RunAsync(task effect.Run, done func(error)) {
	l.workers.Go(func() {
		err := task.Work()
		l.post(l.urgent, func() { done(err) })
	})
}
