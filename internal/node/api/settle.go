package api

import (
	"context"
	"errors"
	"io"
	"time"

	"connectrpc.com/connect"

	"nerova.example/ledger/internal/operations/credentials"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
)

type settleCall = connect.BidiStream[nerovav1.SettleRequest, nerovav1.SettleResponse]

// settleStream is one Settle call. The handler's goroutine receives requests, others
// admit them and one more sends responses, so admission delays neither
// a receipt nor the refusal of excess load.
type settleStream struct {
	service *service
	call    *settleCall
	entries *tracker
	encoder outcomeEncoder
	// hadExcess means that the last request with entries exceeded the client's quota. The handler's goroutine owns it.
	hadExcess bool
	// hasTransactions means that a transaction was passed to admission. The handler's goroutine owns it.
	hasTransactions bool
	// The sending goroutine owns the next two fields. heartbeatInterval is what the last heartbeat announced.
	heartbeatInterval time.Duration
	// heartbeatDue is nil unless a heartbeat is scheduled.
	heartbeatDue <-chan time.Time

	heartbeatRequested chan struct{}
	// responseSent signals that the queue has shrunk.
	responseSent chan struct{}
	// requestsDone is closed when the client has sent its last request.
	requestsDone chan struct{}
	// responsesDone is closed when the sending goroutine has ended.
	responsesDone chan struct{}
}

// Settle implements nerovav1connect.LedgerServiceHandler.
func (s *service) Settle(ctx context.Context, call *settleCall) (err error) {
	stream := &settleStream{
		service: s, call: call, entries: s.newTracker(ctx), encoder: outcomeEncoder{backend: s.backend},
		heartbeatRequested: make(chan struct{}, 1), responseSent: make(chan struct{}, 1),
		requestsDone: make(chan struct{}), responsesDone: make(chan struct{}),
	}
	defer stream.entries.close()
	state := getCall(ctx)
	state.request.hasPriority, state.reply.hasPriority = true, true
	sendContext, stopSending := context.WithCancel(ctx)
	defer func() {
		stopSending()
		<-stream.responsesDone
		if stream.hasTransactions {
			err = markAdmitted(err)
		}
	}()
	var sendError error
	go func() {
		defer close(stream.responsesDone)
		sendError = stream.sendResponses(sendContext)
	}()
	if err := s.convertError(ctx, stream.receiveRequests(ctx)); err != nil {
		state.abort(err) // This discards the input that arrives while the last responses are sent.
		return err
	}
	close(stream.requestsDone)
	<-stream.responsesDone
	return s.convertError(ctx, sendError)
}

// receiveRequests returns once every received request is admitted or abandoned.
func (s *settleStream) receiveRequests(ctx context.Context) error {
	// IDs have their own queue, so that no transaction waits for the debt of lookups.
	transactionQueue := &admissionQueue{
		service: s.service, admit: s.entries.admitTransactions, computeWeight: s.entries.computeWeight, freeWeight: s.service.limits.MaxParallelism * slotWeight,
	}
	idQueue := &admissionQueue{service: s.service, admit: s.entries.admitIDs, computeWeight: func(reservation) int { return 1 }, freeWeight: 1}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer transactionQueue.workers.Wait()
	defer idQueue.workers.Wait()
	for {
		delay, err := s.receiveRequest(ctx, transactionQueue, idQueue)
		if err == nil {
			err = s.pauseReading(ctx, delay)
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			cancel()
			return err
		}
	}
}

// receiveRequest returns how long the client must wait after the request.
func (s *settleStream) receiveRequest(ctx context.Context, transactionQueue, idQueue *admissionQueue) (delay time.Duration, err error) {
	state := getCall(ctx)
	request := &borrowedRequest{SettleRequest: &nerovav1.SettleRequest{}}
	if s.hadExcess {
		err = s.call.Conn().Receive(request)
	} else {
		err = s.call.Conn().Receive(request.SettleRequest)
	}
	if err == nil && len(request.GetTransactions()) > 0 {
		err = state.checkScopes(credentials.ScopeSubmit)
	}
	if err != nil {
		return 0, err
	}
	if len(request.GetTransactions())+len(request.GetTransactionIds()) == 0 {
		sendSignal(s.heartbeatRequested)
		return state.finishRequest(state.quota.heartbeatDebt, 0), nil
	}
	debt := state.debt
	if len(request.GetTransactions()) == 0 {
		debt = state.quota.lookups.bulk.debt
	}
	reserved, err := s.entries.reserveEntries(request.GetTransactions(), request.GetTransactionIds())
	reserved.transactions, s.hadExcess = request.releaseBuffer(reserved.transactions), reserved.excessCost > 0
	if reserved.maxBlockTimeMs = request.GetMaxBlockTimeMs(); len(reserved.transactions) > 0 {
		s.hasTransactions = true
		transactionQueue.addRequest(ctx, reserved)
	}
	if len(reserved.ids) > 0 {
		reserved.transactions = nil // The IDs may wait for longer than the transactions hold quota.
		idQueue.addRequest(ctx, reserved)
	}
	return state.finishRequest(debt, reserved.excessCost), err
}

// pauseReading waits for delay, and applies backpressure to a client that does
// not read. It returns io.EOF if no more responses can be sent.
func (s *settleStream) pauseReading(ctx context.Context, delay time.Duration) error {
	isQueueFull := func() bool {
		queuedCount, _ := s.entries.getState()
		// The transactions that await admission may all become outcomes at once.
		return queuedCount > 0 && queuedCount+int(s.entries.quota.reservedCount.Load()) >= maxQueuedOutcomes
	}
	if delay <= 0 && !isQueueFull() {
		return nil
	}
	receiveWindow := &getCall(ctx).request
	defer receiveWindow.release()
	if err := receiveWindow.resize(receiveWindowSize); err != nil {
		return err
	}
	for _ = waitForDelay(ctx, delay); isQueueFull(); { // The next read reports the end of ctx.
		select {
		case <-s.responseSent:
		case <-s.responsesDone:
			return io.EOF
		}
	}
	return nil
}

// sendResponses runs until every entry of a complete request stream is answered.
func (s *settleStream) sendResponses(ctx context.Context) error {
	requestsDone := s.requestsDone
	defer s.unscheduleHeartbeat()
	for err := s.sendHeartbeat(); ; {
		queuedCount, hasPending := s.entries.getState()
		if err != nil || (requestsDone == nil && !hasPending && queuedCount == 0) {
			return err
		}
		if hasPending && s.heartbeatDue == nil {
			s.heartbeatDue = time.After(s.heartbeatInterval)
			s.service.heartbeatRecipientCount.Add(1)
		}
		select {
		case <-s.entries.changed:
			err = s.sendOutcomes(ctx)
		case <-s.heartbeatDue:
			s.unscheduleHeartbeat()
			if _, hasPending := s.entries.getState(); hasPending {
				err = s.sendHeartbeat()
			}
		case <-s.heartbeatRequested:
			err = s.sendHeartbeat()
			time.Sleep(minHeartbeatInterval)
		case <-requestsDone:
			requestsDone = nil
		case <-ctx.Done():
			return errors.Join(s.sendOutcomes(ctx), ctx.Err())
		}
	}
}

func (s *settleStream) sendOutcomes(ctx context.Context) error {
	for {
		outcomes := s.entries.takeOutcomes(maxOutcomesPerResponse)
		if len(outcomes) == 0 {
			return nil
		}
		for remaining := s.service.redactOutcomes(ctx, outcomes); len(remaining) > 0; {
			count := countFittingOutcomes(remaining, maxSettleResponseSize)
			if err := s.sendResponse(&nerovav1.SettleResponse{Outcomes: s.encoder.encodeOutcomes(remaining[:count])}); err != nil {
				return err
			}
			remaining = remaining[count:]
		}
		clear(outcomes) // The queue's array would retain the receipts.
		sendSignal(s.responseSent)
	}
}

func (s *settleStream) sendResponse(response *nerovav1.SettleResponse) error {
	state := s.entries.call
	defer state.reply.release()
	if err := state.reserveReply(response); err != nil {
		state.abort(err)
		return err
	}
	return s.call.Send(response)
}

func (s *settleStream) sendHeartbeat() error {
	heartbeat := s.service.buildHeartbeat()
	s.heartbeatInterval = time.Duration(heartbeat.GetIntervalMs()) * time.Millisecond
	return s.call.Send(&nerovav1.SettleResponse{Heartbeat: heartbeat})
}

func (s *settleStream) unscheduleHeartbeat() {
	if s.heartbeatDue != nil {
		s.heartbeatDue = nil
		s.service.heartbeatRecipientCount.Add(-1)
	}
}
