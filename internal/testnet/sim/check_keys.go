package sim

import (
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
)

// checkIdempotencyKey checks a result against the earlier results of the same payment. The
// reference execution cannot, because it runs the same rules as the nodes.
func (s *simulation) checkIdempotencyKey(transaction *protocol.Transaction, code protocol.ResultCode) {
	payment, isKeyed := s.ledger.keyedPayments[transaction.ID()]
	if !isKeyed {
		return
	}
	isCancel := transaction.Format().Kind == keyed.KindCancel
	if !isPermittedResult(payment.status, isCancel, code) {
		s.reportViolation("exactly_once", "transaction %s has result %s, although its key %s is %s", transaction.ID(), code, payment.key, payment.status)
	}
	switch {
	case payment.status != keyed.StatusOpen:
		s.incrementCounter("branch/key_already_" + payment.status.String())
	case isCancel:
		payment.status = keyed.StatusCanceled
	case code == protocol.ResultSucceeded:
		payment.status = keyed.StatusConsumed
	}
}

func isPermittedResult(status keyed.Status, isCancel bool, code protocol.ResultCode) bool {
	switch {
	case status == keyed.StatusConsumed:
		return code == protocol.ResultKeyConsumed
	case isCancel:
		return code == protocol.ResultSucceeded
	case status == keyed.StatusCanceled:
		return code == protocol.ResultKeyCanceled
	default:
		return code == protocol.ResultSucceeded || code == protocol.ResultInsufficientFunds
	}
}
