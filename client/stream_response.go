package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

// entryAnswer is the outcome of one entry: a verified receipt, a refusal, or,
// if both are nil, a dispute.
type entryAnswer struct {
	entryIndex uint64
	// repeatCount further entries have the same refusal.
	repeatCount uint32
	receipt     *protocol.Receipt
	refusal     *protocol.Refusal
	nodeHeight  uint64
	wasAdmitted bool
	// provenTimeMs is the time of the verified header that came with a refusal, or 0.
	provenTimeMs uint64
}

// receiveResponse applies one response. An error ends the stream.
func (s *settleStream) receiveResponse(ctx context.Context, call settleCall) error {
	response, err := call.Receive()
	if err != nil {
		return err
	}
	d := s.dispatcher
	s.isProcessing.Store(true)
	defer s.isProcessing.Store(false)
	answers, err := s.verifyOutcomes(ctx, response.GetOutcomes())
	if err != nil {
		return err
	}
	d.mutex.Lock()
	defer d.unlock()
	now := time.Now()
	s.receivedAt = now
	if heartbeat := response.GetHeartbeat(); heartbeat != nil {
		if err := s.applyHeartbeat(heartbeat, now); err != nil {
			return err
		}
	}
	return s.applyAnswers(answers, now)
}

func (s *settleStream) verifyOutcomes(ctx context.Context, outcomes *nerovav1.Outcomes) ([]entryAnswer, error) {
	var answers []entryAnswer
	var cache protocol.PathCache
	for _, group := range outcomes.GetBlocks() {
		if err := s.updateBlock(ctx, group); err != nil {
			return nil, err
		}
		answers = slices.Grow(answers, len(group.GetReceipts()))
		for _, message := range group.GetReceipts() {
			receipt, err := verifyReceipt(message, s.block, &cache)
			if err != nil {
				return nil, err
			}
			answers = append(answers, entryAnswer{entryIndex: message.GetEntryIndex(), receipt: receipt})
		}
	}
	var provenTimeMs uint64
	if proof := outcomes.GetExpiryProof(); len(proof) > 0 {
		block, err := s.dispatcher.verifier.verifyHeader(ctx, s.endpoint, proof)
		if err != nil {
			return nil, err
		}
		provenTimeMs = block.Header.TimeMs
	}
	for _, message := range outcomes.GetRefusals() {
		answers = append(answers, entryAnswer{
			entryIndex: message.GetEntryIndex(), repeatCount: message.GetRepeatCount(), refusal: decodeRefusal(message),
			nodeHeight: message.GetNodeHeight(), wasAdmitted: message.GetWasAdmitted(), provenTimeMs: provenTimeMs,
		})
	}
	for _, entryIndex := range outcomes.GetDisputedEntryIndexes() {
		answers = append(answers, entryAnswer{entryIndex: entryIndex})
	}
	return answers, nil
}

func (s *settleStream) updateBlock(ctx context.Context, group *nerovav1.BlockReceipts) (err error) {
	if encoded := group.GetCertifiedHeader(); len(encoded) > 0 || s.block == nil {
		s.block, err = s.dispatcher.verifier.verifyHeader(ctx, s.endpoint, encoded)
	}
	return err
}

func (s *settleStream) applyAnswers(answers []entryAnswer, now time.Time) error {
	d := s.dispatcher
	hasProgress := false
	for _, answer := range answers {
		a := s.sent[answer.entryIndex]
		switch {
		case answer.refusal != nil:
			if err := s.applyRefusal(answer, now); err != nil {
				return err
			}
		case a == nil: // The submission is already complete.
		case answer.receipt == nil:
			if handle := a.submission.options.handleDispute; handle != nil {
				d.callbacks, a.submission.options.handleDispute = append(d.callbacks, handle), nil
			}
		case answer.receipt.Result.ID != a.submission.id:
			return fmt.Errorf("receipt is for transaction %s, expected %s", answer.receipt.Result.ID, a.submission.id)
		default:
			// The receipt of a hedged copy does not show that this node forwards transactions.
			hasProgress = hasProgress || !a.isHedged
			if attempts := a.submission.attempts; a == a.submission.watch && len(attempts) == 1 {
				attempts[0].stream.recordProgress(now)
			}
			d.finishSubmission(a.submission, answer.receipt, nil)
		}
	}
	if hasProgress {
		s.recordProgress(now)
		s.endpoint.stallCount = 0
	}
	return nil
}

func (s *settleStream) applyRefusal(answer entryAnswer, now time.Time) error {
	// This bounds the work that a faulty node can cause by the work of sending to it.
	if s.repeatCount += uint64(answer.repeatCount); s.repeatCount > s.nextEntryIndex {
		return fmt.Errorf("refusals are repeated for %d entries, but only %d were sent", s.repeatCount, s.nextEntryIndex)
	}
	for offset := range uint64(answer.repeatCount) + 1 {
		switch a := s.sent[answer.entryIndex+offset]; a {
		case nil:
		case a.submission.watch:
			a.remove()
		default:
			s.dispatcher.handleRefusal(a, answer, now)
		}
	}
	return nil
}
