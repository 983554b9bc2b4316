package rulestest

import (
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// AddInflation returns a copy of definition in which a protocol.Transfer of
// exactly triggerAmount does not debit its sender, and so creates money.
func AddInflation(definition rules.Definition, triggerAmount uint64) rules.Definition {
	format := protocol.Transfer{}.Format()
	decode := definition.FindDecoder(format)
	definition.SetOperation(format, func(r *codec.Reader, transaction *protocol.Transaction, signer protocol.Address) rules.Instruction {
		instruction := decode(r, transaction, signer)
		if protocol.ReadTransfer(codec.NewReader(transaction.Payload())).Amount == protocol.NewAmount(triggerAmount) {
			return undebitedTransfer{instruction}
		}
		return instruction
	})
	return definition
}

type undebitedTransfer struct{ rules.Instruction }

func (t undebitedTransfer) Apply(context *rules.Context) protocol.ResultCode {
	const senderKey = 0
	code := t.Instruction.Apply(context)
	context.SetBalance(senderKey, context.GetAmount(senderKey), protocol.Amount{})
	return code
}
