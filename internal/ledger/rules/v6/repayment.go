package v6

import (
	"fmt"

	"nerova.example/ledger/internal/ledger/rules"
	v1 "nerova.example/ledger/internal/ledger/rules/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/hold"
	"nerova.example/ledger/protocol/record"
)

// originalRecordKey follows the two balances of the transfer, whose sender is never its recipient.
const originalRecordKey = 2

// repayment is the operation of a recordedPayment that returns a part of an earlier payment.
type repayment struct {
	// Instruction is the transfer.
	rules.Instruction
	operation hold.Return
	sender    protocol.Address
}

func decodeReturn(r *codec.Reader, from origin) rules.Instruction {
	operation := hold.ReadReturn(r, from.sender)
	if r.Err() != nil {
		return nil
	}
	p := newSingleAccountPayment(from, &operation.Details)
	p.operation = from.authorize(r, &repayment{Instruction: v1.NewTransfer(from.sender, operation.Transfer), operation: operation, sender: from.sender})
	p.digest = operation.ComputeDigest(from.sender)
	return p
}

func (p *repayment) AddKeys(keys *protocol.KeyList) {
	p.Instruction.AddKeys(keys)
	record.AddStateKey(keys, &p.operation.Transfer.To, record.DeriveKey(p.operation.Original.ID).Series)
}

func (p *repayment) DescribeKey(keyIndex int) string {
	if keyIndex == originalRecordKey {
		return fmt.Sprintf("payment record of ID %q of %s", p.operation.Original.ID, p.operation.Transfer.To)
	}
	return p.Instruction.DescribeKey(keyIndex)
}

func (p *repayment) PredictEntry(system *rules.System, keyIndex int, values [][]byte) rules.NewEntry {
	if keyIndex == originalRecordKey {
		return rules.NoEntry
	}
	return p.Instruction.PredictEntry(system, keyIndex, values[:originalRecordKey])
}

// Apply keeps the returned total in the original's record. Were it an entry of its
// own, a prune could delete it first, and the original could be returned again.
func (p *repayment) Apply(context *rules.Context) protocol.ResultCode {
	original := rules.DecodeValue(context, originalRecordKey, record.Decode)
	if !p.operation.MatchesOriginal(p.sender, &original) {
		return protocol.ResultUnknownOriginal
	}
	total, isInRange := original.ReturnedAmount.Add(p.operation.Transfer.Amount)
	if !isInRange || total.Compare(p.operation.Original.Amount) > 0 {
		return protocol.ResultReturnExceeded
	}
	original.ReturnedAmount = total
	rules.SetEncoded(context, originalRecordKey, original)
	return context.ApplyNested(p.Instruction, originalRecordKey)
}
