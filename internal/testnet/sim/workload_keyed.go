package sim

import (
	"time"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/record"
	"nerova.example/ledger/protocol/settlement"
)

// recentPaymentCount is small, so that a copy or a cancel often races with its payment.
const recentPaymentCount = 3

// keyedPayment is a payment that a client may sign again or cancel.
type keyedPayment struct {
	senderIndex int
	key         protocol.IdempotencyKey
	operation   protocol.Operation
	// status follows from the committed results of its transactions.
	status keyed.Status
}

// createKeyedTransaction returns a new payment of leg, or a newly signed copy or the cancel of a recent one.
func (s *simulation) createKeyedTransaction(r random, senderIndex int, leg settlement.Leg, validity time.Duration) *protocol.Transaction {
	var payment *keyedPayment
	if count := len(s.workload.keyedPayments); count > 0 && r.drawBool(60) {
		payment = drawElement(r, s.workload.keyedPayments[max(count-recentPaymentCount, 0):]...)
	} else {
		payment = s.addKeyedPayment(r, senderIndex, leg)
	}
	operation := payment.operation
	if r.drawBool(20) {
		operation = keyed.Cancel{Key: payment.key}
	}
	if s.ledger.system.PaymentPolicy.HasOnlyRecords {
		operation = convertToRecordFormat(operation, record.Details{Key: payment.key})
	}
	transaction := s.signOperation(operation, validity, getAccountKeys()[payment.senderIndex])
	s.ledger.keyedPayments[transaction.ID()] = payment
	return transaction
}

// convertToRecordFormat serves a network that began at version 6, on which the formats of version 4 fail.
func convertToRecordFormat(operation protocol.Operation, details record.Details) protocol.Operation {
	switch operation := operation.(type) {
	case keyed.Transfer:
		return record.Payment{Operation: operation.Transfer, Details: details}
	case keyed.Settlement:
		return record.Payment{Operation: operation.Settlement, Details: details}
	default:
		return record.Cancel{Details: details}
	}
}

func (s *simulation) addKeyedPayment(r random, senderIndex int, leg settlement.Leg) *keyedPayment {
	details := keyed.Details{Key: protocol.IdempotencyKey{Series: protocol.Series{1}, Index: uint64(len(s.workload.keyedPayments))}}
	payment := &keyedPayment{senderIndex: senderIndex, key: details.Key, operation: drawElement[protocol.Operation](r,
		keyed.Transfer{Transfer: protocol.Transfer{To: leg.To, Amount: leg.Amount}, Details: details},
		keyed.Settlement{Settlement: settlement.Settlement{Legs: []settlement.Leg{leg, leg}}, Details: details},
	)}
	s.workload.keyedPayments = append(s.workload.keyedPayments, payment)
	return payment
}
