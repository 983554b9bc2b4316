package client

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

const (
	// batchInterval is the least mean time between a stream's requests that are not
	// full. Up to requestBurst leave without a pause, so random arrivals at a lower
	// rate are rarely delayed.
	batchInterval = 5 * time.Millisecond
	requestBurst  = 8
	// A request counts once for each entry, up to maxRequestWeight. A busy stream thus sends
	// fewer requests, each of which costs the node as much as about 30 transactions.
	maxRequestWeight = 3
	// maxRequestsPerSecond lengthens that interval once more than 30 streams are
	// busy, because each packet costs far more CPU time than each transaction.
	maxRequestsPerSecond = 6000
	// admissionWindowMs is how long after it is sent a request can be admitted, in block time.
	admissionWindowMs = 6_000
	// A full request stays below 1 MiB, the default limit of nginx.
	maxBatchEntries = 2048
	maxBatchSize    = 640 << 10
)

// settleStream is the Settle stream to one node. One goroutine sends its
// requests and another verifies its responses.
type settleStream struct {
	dispatcher *dispatcher
	endpoint   *endpoint
	// wakeup signals the sending goroutine.
	wakeup chan struct{}
	// handshakeDone is closed after the first response or the stream's failure.
	handshakeDone chan struct{}
	// block is the last header received. Only the receiving goroutine uses it.
	block *protocol.CertifiedHeader
	// isProcessing means that the receiving goroutine is not reading. It may wait for transitions.
	isProcessing atomic.Bool

	// The dispatcher's mutex guards the remaining fields.
	queue          []*attempt
	sent           map[uint64]*attempt
	attemptCount   int
	nextEntryIndex uint64
	// overdueIndex is the first entry that has not been found complete or overdue.
	overdueIndex uint64
	// repeatCount is the sum of repeat_count over the refusals received.
	repeatCount       uint64
	isHeartbeatNeeded bool
	receivedAt        time.Time
	overloadedAt      time.Time
	// heartbeatTimeMs was the node's time at heartbeatAt.
	heartbeatAt     time.Time
	heartbeatTimeMs uint64
	// heartbeatInterval is what the node has announced, or 0.
	heartbeatInterval     time.Duration
	isForwardingUncertain bool
	// A heartbeat at behindSince lacked missingHeight, which the client had verified.
	missingHeight uint64
	behindSince   time.Time
	// progressAt is busyAt, when the stream last became busy, or the time of a later receipt.
	busyAt, progressAt     time.Time
	advanceCountAtProgress uint64
	// unavailability is the condition that the last heartbeat showed, or nil.
	unavailability *protocol.Refusal
	// isSuspected means that the silence timeout is near.
	isSuspected, isStalled bool
}

func (d *dispatcher) openStream(e *endpoint) {
	stream := &settleStream{
		dispatcher: d, endpoint: e, sent: make(map[uint64]*attempt),
		wakeup: make(chan struct{}, 1), handshakeDone: make(chan struct{}),
	}
	e.stream = stream
	go stream.run(d.ctx)
}

func (s *settleStream) run(ctx context.Context) {
	endHandshake := sync.OnceFunc(func() { close(s.handshakeDone) })
	defer endHandshake()
	callContext, cancel := context.WithCancel(ctx)
	defer cancel()
	call, err := s.openCall(callContext)
	// Nothing is sent before the first response, so a failure to connect leaves
	// no doubt about whether the node has a transaction.
	if err == nil {
		err = s.receiveResponse(callContext, call)
	}
	if err == nil {
		endHandshake()
		go s.sendRequests(callContext, call)
	}
	for err == nil {
		err = s.receiveResponse(callContext, call)
	}
	cancel()
	s.handleFailure(err)
	s.detectInterruption(ctx, call)
}

// handleFailure ends the stream and moves its attempts to other nodes.
func (s *settleStream) handleFailure(cause error) {
	d := s.dispatcher
	if errors.Is(cause, ErrConflictingCertificates) {
		d.shutDown(cause)
	}
	d.mutex.Lock()
	defer d.unlock()
	now := time.Now()
	s.endpoint.stream = nil
	d.markUnhealthy(s.endpoint, s.endpoint.wrapError(cause), now, d.config.computeBackoff())
	affected := s.removeQueuedAttempts()
	for _, a := range s.sent {
		if a != a.submission.watch {
			a.recordUnansweredCopy()
		}
		affected = append(affected, a.submission)
		a.remove()
	}
	isFailurePermanent := isPermanent(s.endpoint.failure)
	for _, submission := range affected {
		if isFailurePermanent {
			submission.permanentFailure = s.endpoint.failure
		}
		d.advanceSubmission(submission, now)
	}
}

func (s *settleStream) enqueueAttempt(a *attempt) {
	if s.attemptCount == 0 {
		s.busyAt = a.queuedAt
		s.recordProgress(a.queuedAt)
		s.dispatcher.busyStreamCount.Add(1)
	}
	s.attemptCount++
	if s.queue = append(s.queue, a); len(s.queue) == 1 {
		s.wakeSender()
	}
}

// removeQueuedAttempts returns the submissions whose copies were not sent yet.
func (s *settleStream) removeQueuedAttempts() []*submission {
	var affected []*submission
	for _, a := range s.queue {
		if a.submission != nil {
			affected = append(affected, a.submission)
			a.remove()
		}
	}
	s.queue = nil
	return affected
}

func (s *settleStream) recordProgress(now time.Time) {
	s.progressAt = now
	_, s.advanceCountAtProgress = s.dispatcher.verifier.history.getProgress()
}

func (s *settleStream) requestHeartbeat() {
	s.isHeartbeatNeeded = true
	s.wakeSender()
}

func (s *settleStream) wakeSender() {
	select {
	case s.wakeup <- struct{}{}:
	default:
	}
}

func (s *settleStream) sendRequests(ctx context.Context, call settleCall) {
	_, enforcesBlockTime := call.(*duplexCall)
	pacer := rate.NewLimiter(rate.Every(batchInterval), requestBurst)
	for {
		request, isFull := s.takeRequest(enforcesBlockTime)
		if request == nil {
			select {
			case <-s.wakeup:
				continue
			case <-ctx.Done():
				return
			}
		}
		if call.Send(request) != nil {
			return // The receiving goroutine gets the cause.
		}
		if !isFull {
			pacer.SetLimit(min(rate.Every(batchInterval), maxRequestsPerSecond/rate.Limit(max(1, s.dispatcher.busyStreamCount.Load()))))
			weight := min(max(len(request.GetTransactions())+len(request.GetTransactionIds()), 1), maxRequestWeight)
			time.Sleep(pacer.ReserveN(time.Now(), weight).Delay())
		}
	}
}

// estimateNodeTimeMs does not use the local wall clock, which may be wrong by minutes.
func (s *settleStream) estimateNodeTimeMs() uint64 {
	return max(s.heartbeatTimeMs+uint64(time.Since(s.heartbeatAt).Milliseconds()), s.dispatcher.verifier.history.getLatest().TimeMs)
}

// takeRequest moves queued attempts into a request. It returns nil if there is nothing to send.
func (s *settleStream) takeRequest(enforcesBlockTime bool) (request *nerovav1.SettleRequest, isFull bool) {
	s.dispatcher.mutex.Lock()
	defer s.dispatcher.unlock()
	request = &nerovav1.SettleRequest{MaxBlockTimeMs: s.estimateNodeTimeMs() + admissionWindowMs}
	entryCount, size := 0, 0
	for ; len(s.queue) > 0 && entryCount < maxBatchEntries && size < maxBatchSize; s.queue = s.queue[1:] {
		a := s.queue[0]
		switch {
		case a.submission == nil:
			continue
		case a.submission.transaction == nil || a == a.submission.watch:
			request.TransactionIds = append(request.TransactionIds, a.submission.id.String())
		case len(request.GetTransactionIds()) > 0:
			return request, true // A request's transactions are indexed before its IDs.
		default:
			request.Transactions = append(request.Transactions, a.submission.transaction.Bytes())
			if a.hasTransaction, a.maxBlockTimeMs = true, math.MaxUint64; enforcesBlockTime {
				a.maxBlockTimeMs = request.GetMaxBlockTimeMs()
			}
			a.submission.wasSent = true
			size += len(a.submission.transaction.Bytes())
		}
		a.isSent, a.entryIndex = true, s.nextEntryIndex
		s.sent[a.entryIndex] = a
		s.nextEntryIndex++
		entryCount++
	}
	if entryCount == 0 {
		if !s.isHeartbeatNeeded {
			return nil, false
		}
		s.isHeartbeatNeeded = false
	}
	return request, len(s.queue) > 0
}

// awaitedEntry describes a sent attempt that has no outcome yet.
type awaitedEntry struct {
	index          uint64
	id             protocol.TransactionID
	hasTransaction bool
}

// listAwaitedEntries omits the entries whose submissions no longer wait for this node.
func (s *settleStream) listAwaitedEntries(entryIndexes []uint64) (entries []awaitedEntry) {
	s.dispatcher.mutex.Lock()
	defer s.dispatcher.unlock()
	for _, index := range entryIndexes {
		if a := s.sent[index]; a != nil {
			entries = append(entries, awaitedEntry{index: index, id: a.submission.id, hasTransaction: a.hasTransaction})
		}
	}
	return entries
}
