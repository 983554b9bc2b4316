package api

import (
	"context"
	"slices"
	"sync"

	"connectrpc.com/connect"

	"nerova.example/ledger/proto/nerova/v1/nerovav1connect"
)

// maxConcurrentAdmissions covers 300 ms of disk latency at the SDK's highest rate of requests.
const maxConcurrentAdmissions = 64

// admissionTicket implements nodeinfo.AdmissionSequencer for one request.
type admissionTicket struct {
	// previousDone is closed once every earlier request of the stream is admitted. It is nil for the first.
	previousDone <-chan struct{}
	done         chan struct{}
	// releases end the use of the client's CPU slot, and start the stream's next request.
	releases []func()
}

// FinishVerification does nothing after its first call.
func (t *admissionTicket) FinishVerification() {
	for _, release := range slices.Backward(t.releases) {
		release()
	}
	t.releases = nil
}

// WaitForEarlierBatches may also be repeated.
func (t *admissionTicket) WaitForEarlierBatches() {
	if t.previousDone != nil {
		<-t.previousDone
	}
}

// admissionQueue admits a stream's requests. If the reader admitted them, load above the
// speed of admission would wait in the client instead of being refused. Requests are
// verified and read the state concurrently, and enter the mempool in order.
type admissionQueue struct {
	service *service
	// admit is tracker.admitTransactions or tracker.admitIDs.
	admit         func(context.Context, reservation, *admissionTicket) error
	computeWeight func(reservation) int
	workers       sync.WaitGroup

	mutex    sync.Mutex
	requests []reservation
	// freeWeight starts at no more than that of an admissionLane, in which further requests would delay the client's other streams.
	freeWeight  int
	workerCount int
	lastDone    <-chan struct{}
}

func (q *admissionQueue) addRequest(ctx context.Context, reserved reservation) {
	q.updateAndStartNext(ctx, func() { q.requests = append(q.requests, reserved) })
}

// updateAndStartNext runs update under the mutex, and then starts the requests that may begin.
func (q *admissionQueue) updateAndStartNext(ctx context.Context, update func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	update()
	for len(q.requests) > 0 && q.workerCount < maxConcurrentAdmissions {
		weight := q.computeWeight(q.requests[0])
		if weight > q.freeWeight {
			return
		}
		q.startNext(ctx, weight)
	}
}

// startNext requires the mutex.
func (q *admissionQueue) startNext(ctx context.Context, weight int) {
	request := q.requests[0]
	q.requests[0] = reservation{}
	endVerification := func() { q.updateAndStartNext(ctx, func() { q.freeWeight += weight }) }
	ticket := &admissionTicket{previousDone: q.lastDone, done: make(chan struct{}), releases: []func(){endVerification}}
	q.requests, q.lastDone = q.requests[1:], ticket.done
	q.freeWeight -= weight
	q.workerCount++
	q.workers.Go(func() {
		q.admitRequest(ctx, request, ticket)
		ticket.WaitForEarlierBatches()
		close(ticket.done)
		q.updateAndStartNext(ctx, func() { q.workerCount-- })
	})
}

func (q *admissionQueue) admitRequest(ctx context.Context, request reservation, ticket *admissionTicket) {
	defer func() {
		if value := recover(); value != nil {
			getCall(ctx).abort(q.service.reportPanic(ctx, connect.Spec{Procedure: nerovav1connect.LedgerServiceSettleProcedure}, nil, value))
		}
	}()
	_ = q.admit(ctx, request, ticket) // It fails only if the stream is ending.
}
