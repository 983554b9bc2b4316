package rulestest

import (
	"nerova.example/ledger/internal/ledger/rules"
	v1 "nerova.example/ledger/internal/ledger/rules/v1"
	"nerova.example/ledger/protocol"
)

// AddInflation returns a copy of definition in which a protocol.Transfer of
// exactly triggerAmount does not debit its sender, and so creates money.
func AddInflation(definition rules.Definition, triggerAmount uint64) rules.Definition {
	newTransfer := func(sender protocol.Address, transfer protocol.Transfer) rules.Instruction {
		if transfer.Amount == protocol.NewAmount(triggerAmount) {
			return undebitedTransfer{v1.NewTransfer(sender, transfer)}
		}
		return v1.NewTransfer(sender, transfer)
	}
	definition.SetOperation(protocol.Transfer{}.Format(), v1.NewDecoder(protocol.ReadTransfer, newTransfer))
	return definition
}

type undebitedTransfer struct{ rules.Instruction }

func (t undebitedTransfer) Apply(context *rules.Context) protocol.ResultCode {
	const senderKey = 0
	code := t.Instruction.Apply(context)
	context.SetBalance(senderKey, context.GetAmount(senderKey), protocol.Amount{})
	return code
}
