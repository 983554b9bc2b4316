package api

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"connectrpc.com/connect"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// Submit implements nerovav1connect.LedgerServiceHandler.
func (s *service) Submit(ctx context.Context, request *nerovav1.SubmitRequest) (*nerovav1.SubmitResponse, error) {
	outcomes, err := s.waitForOutcomes(ctx, [][]byte{request.GetTransaction()}, nil, request.GetTimeoutMs(), 0)
	if err != nil {
		return nil, err
	}
	state := "pending"
	for _, outcome := range outcomes {
		switch receipt := outcome.Receipt; {
		case receipt != nil:
			return &nerovav1.SubmitResponse{
				Receipt: codec.Encode(receipt), TransactionId: receipt.Result.ID.String(),
				ResultCode: receipt.Result.Code.String(), Height: receipt.Block.Header.Height, Index: receipt.Index,
				IdempotencyKey: formatIdempotencyKey(request.GetTransaction()),
			}, nil
		case outcome.IsDisputed:
			state = "disputed"
		case !outcome.WasAdmitted || outcome.Refusal.Code == protocol.RefusalExpired:
			return nil, newErrorWithDetail(outcome.Refusal, encodeRefusal(outcome.Refusal))
		}
	}
	return nil, connect.NewError(connect.CodeDeadlineExceeded,
		errors.New("transaction is "+state+" and may still commit: submit the same bytes again"))
}

// SubmitBatch implements nerovav1connect.LedgerServiceHandler.
func (s *service) SubmitBatch(ctx context.Context, request *nerovav1.SubmitBatchRequest) (*nerovav1.SubmitBatchResponse, error) {
	outcomes, err := s.waitForOutcomes(ctx, request.GetTransactions(), nil, request.GetTimeoutMs(), request.GetMaxBlockTimeMs())
	if err != nil {
		return nil, err
	}
	message, pending := s.encodeBatch(ctx, outcomes, len(request.GetTransactions()))
	return &nerovav1.SubmitBatchResponse{Outcomes: message, PendingEntryIndexes: pending}, nil
}

// WaitForReceipts implements nerovav1connect.LedgerServiceHandler.
func (s *service) WaitForReceipts(ctx context.Context, request *nerovav1.WaitForReceiptsRequest) (*nerovav1.WaitForReceiptsResponse, error) {
	outcomes, err := s.waitForOutcomes(ctx, nil, request.GetTransactionIds(), request.GetTimeoutMs(), 0)
	if err != nil {
		return nil, err
	}
	message, pending := s.encodeBatch(ctx, outcomes, len(request.GetTransactionIds()))
	return &nerovav1.WaitForReceiptsResponse{Outcomes: message, PendingEntryIndexes: pending}, nil
}

// waitForOutcomes returns the outcomes that arrive before the timeout or the end
// of ctx. The latter is no refusal, because the entries are already admitted.
func (s *service) waitForOutcomes(ctx context.Context, transactions [][]byte, hexIDs []string, timeoutMs uint32, maxBlockTimeMs uint64) ([]entryOutcome, error) {
	entries := s.newTracker(ctx)
	defer entries.close()
	// Refused entries hold no memory until the reply lists each of them.
	reply := &getCall(ctx).reply
	if err := reply.resize(min(len(transactions)+len(hexIDs), maxBatchEntries) * entrySize); err != nil {
		return nil, err
	}
	reply.hasPriority = true
	reserved, err := entries.reserveEntries(transactions, hexIDs)
	if err == nil {
		_ = waitForDelay(ctx, entries.call.debt.chargeUnproductiveWork(reserved.excessCost)) // Admission reports the end of ctx.
		reserved.maxBlockTimeMs = maxBlockTimeMs
		if len(transactions) > 0 {
			err = entries.admitTransactions(ctx, reserved, &admissionTicket{})
		} else {
			err = entries.admitIDs(ctx, reserved, &admissionTicket{})
		}
	}
	if err != nil {
		return nil, s.convertError(ctx, err)
	}
	timeout := cmp.Or(time.Duration(timeoutMs)*time.Millisecond, defaultWaitTimeout)
	waitContext, cancel := context.WithTimeout(ctx, min(timeout, maxWaitTimeout))
	defer cancel()
	for {
		if _, hasPending := entries.getState(); !hasPending || waitContext.Err() != nil {
			return s.redactOutcomes(ctx, entries.takeOutcomes(math.MaxInt)), nil
		}
		select {
		case <-entries.changed:
		case <-waitContext.Done():
		}
	}
}

// encodeBatch reports the entries whose receipts do not fit the reply as pending,
// because a client that cannot read the reply would learn no outcome at all.
func (s *service) encodeBatch(ctx context.Context, outcomes []entryOutcome, entryCount int) (message *nerovav1.Outcomes, pendingIndexes []uint64) {
	// A caller that overlooked repeat_count would miss outcomes, so only Settle uses it.
	for position, outcome := range outcomes {
		repeatCount := outcome.repeatCount
		outcome.repeatCount, outcomes[position].repeatCount = 0, 0
		for range repeatCount {
			outcome.entryIndex++
			outcomes = append(outcomes, outcome)
		}
	}
	maxSize := maxBatchReplySize
	if getCall(ctx).isGRPC {
		maxSize = maxGRPCReplySize
	}
	// Refusals come first, because WaitForReceipts cannot repeat them.
	slices.SortStableFunc(outcomes, func(a, b entryOutcome) int { return cmp.Compare(a.getHeight(), b.getHeight()) })
	outcomes = outcomes[:countFittingOutcomes(outcomes, maxSize)]
	isFinal := make([]bool, entryCount)
	for _, outcome := range outcomes {
		isFinal[outcome.entryIndex] = !outcome.IsDisputed
	}
	for entryIndex := range entryCount {
		if !isFinal[entryIndex] {
			pendingIndexes = append(pendingIndexes, uint64(entryIndex))
		}
	}
	encoder := outcomeEncoder{backend: s.backend, hasReadableFields: true}
	return encoder.encodeOutcomes(outcomes), pendingIndexes
}
