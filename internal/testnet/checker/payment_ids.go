package checker

import (
	"fmt"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/payment"
)

// This file checks the calls of PayOnce and CancelPayment. It relates a call to its transactions by the digests that it signed, and calls to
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
	// canceled is the first successful transaction of a cancel call, or nil. That may be the migration before the cancel.
	canceled *execution
}

// idHistory is what the chain shows about the calls with one payer and ID.
type idHistory struct {
	// payer is the call that paid the ID, or nil.
	payer *paymentCall
	// firstCancel is the earliest transaction that can have canceled the ID, and firstCanceledReceipt the earliest that said so. Each may be nil.
	firstCancel, firstCanceledReceipt *execution
}

// selectEarlier ignores an argument that is nil.
func selectEarlier(a, b *execution) *execution {
	if a == nil || b != nil && b.precedes(a) {
		return b
	}
	return a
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
		if executed.code != protocol.ResultSucceeded {
			continue
		} else if executed.contentsHash == 0 {
			if call.IsCancel {
				call.canceled = selectEarlier(call.canceled, &executed.execution)
			}
			continue
		}
		if call.paid != nil {
			violations.addf(KindDoublePayment, "line %d paid ID %q at heights %d and %d", call.line, call.ID, call.paid.height, executed.height)
		}
		if call.paid = &executed.execution; executed.contentsHash != call.ContentsHash || call.IsCancel {
			violations.addf(KindWrongResult, "line %d paid other contents than it asked for, at height %d, index %d", call.line, executed.height, executed.index)
		}
	}
	if record.Outcome == loadgen.OutcomeRefused {
		c.checkRefusal(record, call.paid)
		c.checkOriginalLookup(record)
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
	var history idHistory
	for index := range calls {
		call, payer := &calls[index], history.payer
		if call.paid != nil && payer != nil {
			c.summary.Violations.addf(KindDoublePayment, "lines %d and %d both paid ID %q, at heights %d and %d",
				payer.line, call.line, call.ID, payer.paid.height, call.paid.height)
			return
		} else if call.paid != nil {
			history.payer = call
		}
		if history.firstCancel = selectEarlier(history.firstCancel, call.canceled); call.Status == client.PaymentCanceled {
			history.firstCanceledReceipt = selectEarlier(history.firstCanceledReceipt, call.receipt)
		}
	}
	for _, call := range calls {
		if !call.isAnswerTrue(history) {
			truth := "no line paid it"
			if payer := history.payer; payer != nil {
				truth = fmt.Sprintf("line %d paid it at height %d, index %d", payer.line, payer.paid.height, payer.paid.index)
			} else if history.firstCancel != nil {
				truth = fmt.Sprintf("a cancel succeeded at height %d, index %d", history.firstCancel.height, history.firstCancel.index)
			}
			c.summary.Violations.addf(KindWrongResult, "line %d was told that ID %q has status %q and is_paid %t, but %s", call.line, call.ID, call.Status, call.IsPaid, truth)
		}
	}
}

// follows reports whether event has happened by the call's receipt, at which its status holds.
func (call paymentCall) follows(event *execution) bool {
	return event != nil && (call.receipt == nil || !call.receipt.precedes(event))
}

func (call paymentCall) isAnswerTrue(history idHistory) bool {
	if call.IsPaid != (call.Status == client.PaymentPaid) {
		return false
	}
	payer := history.payer
	wasPaid := payer != nil && call.follows(payer.paid)
	switch call.Status {
	case client.PaymentPaid:
		return wasPaid && payer.ContentsHash == call.ContentsHash
	case client.PaymentConflict:
		return wasPaid && (payer.ContentsHash != call.ContentsHash || payer.SpellingHash != call.SpellingHash)
	case client.PaymentConsumed:
		return wasPaid
	case client.PaymentOpen:
		return !wasPaid && call.paid == nil && !call.follows(history.firstCanceledReceipt)
	case client.PaymentCanceled:
		return payer == nil && call.follows(history.firstCancel)
	case client.PaymentUnknown:
		// Only a pruned record hides a payment. An account that has not migrated gets this status for an open ID.
		return call.paid == nil && (call.IsDated || !wasPaid)
	default:
		return true
	}
}
