package v4

import (
	"nerova.example/ledger/internal/rules"
	v1 "nerova.example/ledger/internal/rules/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/reference"
	"nerova.example/ledger/protocol/valuedate"
)

// transfer adds two checks to the transfer of version 1.
type transfer struct {
	rules.Instruction
	notBeforeMs uint64
	isToSender  bool
}

func newDatedTransfer(transaction *protocol.Transaction, operation valuedate.Transfer) rules.Instruction {
	return transfer{
		Instruction: v1.NewTransfer(transaction, operation.Transfer),
		notBeforeMs: operation.NotBeforeMs,
		isToSender:  operation.To == transaction.Signer(0).Address(),
	}
}

func newTransfer(transaction *protocol.Transaction, operation protocol.Transfer) rules.Instruction {
	return newDatedTransfer(transaction, valuedate.Transfer{Transfer: operation})
}

func newReferenceTransfer(transaction *protocol.Transaction, operation reference.Transfer) rules.Instruction {
	return newTransfer(transaction, operation.Transfer)
}

func (t transfer) Apply(context *rules.Context) protocol.ResultCode {
	switch {
	case context.TimeMs < t.notBeforeMs:
		return valuedate.ResultTooEarly
	case t.isToSender:
		return valuedate.ResultSelfTransfer
	default:
		return t.Instruction.Apply(context)
	}
}
