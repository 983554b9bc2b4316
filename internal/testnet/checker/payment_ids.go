package checker

import (
	"fmt"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/payment"
)

// This file checks the calls of PayOnce. It relates a call to its transactions by the digests that it signed, and calls to
// each other by the trace's IDs. It thus relies neither on the SDK's formats and keys nor on the model. One machine
// makes all calls with one ID, so its history suffices.

// hashPaymentContents returns 0 for a transaction that moves nothing between two accounts, such as a cancel.
func hashPaymentContents(transaction *protocol.Transaction) uint64 {
	decoded, err := payment.Decode(transaction.Body())
	if err != nil || len(decoded.Legs) == 0 {
		return 0
	}
	var legHashes []uint64
	for _, leg := range decoded.Legs {
		if leg.From == nil || leg.To == nil {
			return 0
		}
		legHashes = append(legHashes, loadgen.HashLeg(*leg.From, *leg.To, leg.Asset, leg.Amount))
	}
	return loadgen.HashContents(legHashes, decoded.Reference)
}

// paymentCall is what the check needs of one line with a payment ID.
type paymentCall struct {
	line uint64
	loadgen.PaymentRecord
	// receipt is nil if the call returned none, or its block is unread.
	receipt *execution
	// paid is the call's transaction that paid, or nil.
	paid *execution
}

// checkPaymentCall returns the execution of the record's receipt, or nil.
func (c *Checker) checkPaymentCall(record *loadgen.HistoryRecord) *execution {
	violations, call := &c.summary.Violations, paymentCall{line: record.Line, PaymentRecord: *record.Payment}
	for _, fingerprint := range call.Signed {
		executed := c.executions.sparse[fingerprint]
		if executed == nil {
			continue
		}
		c.countSent(&executed.execution)
		if record.HasReceipt() && fingerprint == loadgen.NewFingerprint(record.ID.Digest()) {
			call.receipt = &executed.execution
		}
		if executed.code != protocol.ResultSucceeded || executed.contentsHash == 0 {
			continue
		}
		if call.paid != nil {
			violations.addf(KindDoublePayment, "line %d paid ID %q at heights %d and %d", call.line, call.ID, call.paid.height, executed.height)
		}
		if call.paid = &executed.execution; executed.contentsHash != call.ContentsHash {
			violations.addf(KindWrongResult, "line %d paid other contents than it asked for, at height %d, index %d", call.line, executed.height, executed.index)
		}
	}
	if record.Outcome == loadgen.OutcomeRefused {
		c.checkRefusal(record, call.paid)
	}
	if record.Height > c.Height() {
		call.Status, call.IsPaid = "", false // The payment may be in an unread block, which EvaluateRun reports.
	}
	if record.PaymentLine == 0 {
		c.checkCallsOfID([]paymentCall{call})
	} else {
		c.repeatedCalls[record.PaymentLine] = append(c.repeatedCalls[record.PaymentLine], call)
	}
	return call.receipt
}

// checkCallsOfID takes all calls with one payer and ID.
func (c *Checker) checkCallsOfID(calls []paymentCall) {
	var payer *paymentCall
	for index := range calls {
		if call := &calls[index]; call.paid != nil && payer != nil {
			c.summary.Violations.addf(KindDoublePayment, "lines %d and %d both paid ID %q, at heights %d and %d",
				payer.line, call.line, call.ID, payer.paid.height, call.paid.height)
			return
		} else if call.paid != nil {
			payer = call
		}
	}
	for _, call := range calls {
		if !call.isAnswerTrue(payer) {
			truth := "no line paid it"
			if payer != nil {
				truth = fmt.Sprintf("line %d paid it at height %d, index %d", payer.line, payer.paid.height, payer.paid.index)
			}
			c.summary.Violations.addf(KindWrongResult, "line %d was told that ID %q has status %q and is_paid %t, but %s", call.line, call.ID, call.Status, call.IsPaid, truth)
		}
	}
}

// isAnswerTrue takes the call that paid the ID, or nil.
func (call paymentCall) isAnswerTrue(payer *paymentCall) bool {
	if call.IsPaid != (call.Status == client.PaymentPaid) {
		return false
	}
	// A status holds at the call's receipt.
	wasPaid := payer != nil && (call.receipt == nil || !call.receipt.precedes(payer.paid))
	switch call.Status {
	case client.PaymentPaid:
		return wasPaid && payer.ContentsHash == call.ContentsHash
	case client.PaymentConflict:
		return wasPaid && (payer.ContentsHash != call.ContentsHash || payer.SpellingHash != call.SpellingHash)
	case client.PaymentConsumed:
		return wasPaid
	case client.PaymentOpen:
		return !wasPaid && call.paid == nil
	case client.PaymentCanceled: // No line of a trace cancels an ID.
		return false
	default:
		return true
	}
}
