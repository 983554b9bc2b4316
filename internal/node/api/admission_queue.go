package api

import (
	"context"
	"sync"

	"connectrpc.com/connect"

	"nerova.example/ledger/proto/nerova/v1/nerovav1connect"
)

// admissionQueue admits a stream's requests in order. If the reader admitted them,
// load above the speed of admission would wait in the client instead of being refused.
type admissionQueue struct {
	service *service
	entries *tracker
	// worker runs while requests is not empty.
	worker sync.WaitGroup

	mutex    sync.Mutex
	requests []reservation
}

func (q *admissionQueue) addRequest(ctx context.Context, reserved reservation) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.requests = append(q.requests, reserved); len(q.requests) == 1 {
		q.worker.Go(func() {
			for next, hasNext := reserved, true; hasNext; next, hasNext = q.removeFirst() {
				q.admitRequest(ctx, next)
			}
		})
	}
}

func (q *admissionQueue) admitRequest(ctx context.Context, request reservation) {
	defer func() {
		if value := recover(); value != nil {
			getCall(ctx).abort(q.service.reportPanic(ctx, connect.Spec{Procedure: nerovav1connect.LedgerServiceSettleProcedure}, nil, value))
		}
	}()
	_ = q.entries.admitEntries(ctx, request) // It fails only if the stream is ending.
}

func (q *admissionQueue) removeFirst() (next reservation, hasNext bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.requests[0] = reservation{}
	if q.requests = q.requests[1:]; len(q.requests) == 0 {
		return next, false
	}
	return q.requests[0], true
}
