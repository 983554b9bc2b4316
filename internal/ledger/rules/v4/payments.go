package v4

import (
	"nerova.example/ledger/internal/ledger/rules"
	v1 "nerova.example/ledger/internal/ledger/rules/v1"
	v3 "nerova.example/ledger/internal/ledger/rules/v3"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/keyed"
)

// addPaymentFormats adds the formats of package keyed. As in version 2, a
// reference is part of the block and not of the state.
func addPaymentFormats(definition *rules.Definition) {
	definition.SetOperation(keyed.Transfer{}.Format(), v1.NewDecoder(keyed.ReadTransfer, newTransfer))
	definition.SetOperation(keyed.Mint{}.Format(), v1.NewDecoder(keyed.ReadMint, newMint))
	definition.SetOperation(keyed.Burn{}.Format(), v1.NewDecoder(keyed.ReadBurn, newBurn))
	definition.SetOperation(keyed.Settlement{}.Format(), decodeSettlement)
	definition.SetOperation(keyed.Cancel{}.Format(), v1.NewDecoder(keyed.ReadCancel, newCancel))
}

func newTransfer(transaction *protocol.Transaction, operation keyed.Transfer) rules.Instruction {
	return attachKey(v1.NewTransfer(transaction, operation.Transfer), transaction, operation.Key)
}

func newMint(transaction *protocol.Transaction, operation keyed.Mint) rules.Instruction {
	return attachKey(v1.NewMint(transaction, operation.Mint), transaction, operation.Key)
}

func newBurn(transaction *protocol.Transaction, operation keyed.Burn) rules.Instruction {
	return attachKey(v1.NewBurn(transaction, operation.Burn), transaction, operation.Key)
}

func decodeSettlement(r *codec.Reader, transaction *protocol.Transaction) rules.Instruction {
	operation := keyed.ReadSettlement(r)
	return attachKey(v3.NewSettlement(r, transaction, operation.Settlement), transaction, operation.Key)
}
