// Package v2 defines protocol version 2: transfers may carry a reference, and
// balances record their cumulative debits. Its behavior is frozen.
package v2

import (
	_ "embed"

	"nerova.example/ledger/internal/ledger/rules"
	v1 "nerova.example/ledger/internal/ledger/rules/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/reference"
)

//go:embed vectors.json
var vectors []byte

// Define returns the rules of version 2.
func Define() rules.Definition {
	definition := v1.Define()
	definition.Version = 2
	definition.Vectors = vectors
	definition.Config.Decoding.MaxReferenceSize = reference.MaxSize
	definition.SetOperation(reference.Transfer{}.Format(), v1.NewDecoder(reference.ReadTransfer, newTransfer))
	definition.WriteBalance = writeBalance
	return definition
}

// newTransfer drops the reference: it is part of the block, not of the state.
func newTransfer(sender protocol.Address, operation reference.Transfer) rules.Instruction {
	return v1.NewTransfer(sender, operation.Transfer)
}

// writeBalance appends the cumulative debits to the amount. A version 1 value
// gains the field at its first write, so activation migrates nothing. The sum
// wraps modulo 2^128: a statistic must never make a payment fail.
func writeBalance(w *codec.Writer, update rules.BalanceUpdate) {
	debits := update.Debited
	if len(update.Previous) >= 2*protocol.AmountSize {
		debits, _ = debits.Add(protocol.NewAmountFromBytes([protocol.AmountSize]byte(update.Previous[protocol.AmountSize:])))
	}
	update.Amount.EncodeTo(w)
	debits.EncodeTo(w)
}
