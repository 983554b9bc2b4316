package api

import (
	"context"
	"sync"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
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
	requests []queuedRequest
}

type queuedRequest struct {
	reservation
	size int64
}

func (q *admissionQueue) addRequest(ctx context.Context, request *nerovav1.SettleRequest) error {
	size, queuedSize := int64(proto.Size(request)), q.entries.quota.queuedSize
	if err := queuedSize.Acquire(ctx, size); err != nil {
		return err
	}
	reserved, err := q.entries.reserveEntries(ctx, request.GetTransactions(), request.GetTransactionIds())
	if reserved.countEntries() == 0 {
		queuedSize.Release(size)
		return err
	}
	reserved.maxBlockTimeMs = request.GetMaxBlockTimeMs()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.requests = append(q.requests, queuedRequest{reserved, size}); len(q.requests) == 1 {
		q.worker.Go(func() {
			for next, hasNext := (queuedRequest{reserved, size}), true; hasNext; next, hasNext = q.removeFirst() {
				q.admitRequest(ctx, next)
			}
		})
	}
	return nil
}

func (q *admissionQueue) admitRequest(ctx context.Context, request queuedRequest) {
	defer q.entries.quota.queuedSize.Release(request.size)
	defer func() {
		if value := recover(); value != nil {
			abortCall(ctx, q.service.reportPanic(ctx, connect.Spec{Procedure: nerovav1connect.LedgerServiceSettleProcedure}, nil, value))
		}
	}()
	_ = q.entries.admitEntries(ctx, request.reservation) // It fails only if the stream is ending.
}

func (q *admissionQueue) removeFirst() (next queuedRequest, hasNext bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.requests[0] = queuedRequest{}
	if q.requests = q.requests[1:]; len(q.requests) == 0 {
		return next, false
	}
	return q.requests[0], true
}
