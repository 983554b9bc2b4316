// Package rulestest builds deliberately defective rules for divergence tests.
// Release binaries do not link it.
package rulestest

import (
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// NewDefectiveRegistry returns a registry whose every version moves one unit
// too many in a protocol.Transfer of exactly triggerAmount. No conformance
// vector transfers between 1,000,000 and 2^64 - 1, or 666, so such a trigger
// leaves the rules digests unchanged. A trigger of 1 changes them.
func NewDefectiveRegistry(triggerAmount uint64, definitions ...rules.Definition) *rules.Registry {
	defective := make([]rules.Definition, len(definitions))
	for index, definition := range definitions {
		defective[index] = AddDefect(definition, triggerAmount)
	}
	return rules.NewRegistry(defective...)
}

// AddDefect returns a copy of one definition with the defect of NewDefectiveRegistry.
func AddDefect(definition rules.Definition, triggerAmount uint64) rules.Definition {
	format := protocol.Transfer{}.Format()
	decode := definition.FindDecoder(format)
	definition.SetOperation(format, func(r *codec.Reader, transaction *protocol.Transaction, signer protocol.Address) rules.Instruction {
		instruction := decode(r, transaction, signer)
		transfer, err := codec.Decode(transaction.Payload(), protocol.ReadTransfer)
		if err != nil || transfer.Amount != protocol.NewAmount(triggerAmount) {
			return instruction
		}
		transfer.Amount, _ = transfer.Amount.Add(protocol.NewAmount(1))
		return decode(codec.NewReader(codec.Encode(transfer)), transaction, signer)
	})
	return definition
}
