// Package v3 defines protocol version 3: atomic settlements with netting, and
// a header field that counts them. Its behavior is frozen.
package v3

import (
	_ "embed"

	"nerova.example/ledger/internal/ledger/rules"
	v2 "nerova.example/ledger/internal/ledger/rules/v2"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/settlement"
)

//go:embed vectors.json
var vectors []byte

// Define returns the rules of version 3.
func Define() rules.Definition {
	definition := v2.Define()
	definition.Version = 3
	definition.Vectors = vectors
	definition.Config.Decoding.MinSettlementLegs = settlement.MinLegs
	definition.Config.Decoding.MaxSettlementLegs = settlement.MaxLegs
	definition.SetOperation(settlement.Settlement{}.Format(), decodeSettlement)
	definition.BuildHeaderExtension = BuildHeaderExtension
	return definition
}

// BuildHeaderExtension counts the successful settlements.
func BuildHeaderExtension(_ *rules.System, input rules.Input, execution *rules.Execution) []byte {
	var extension settlement.HeaderExtension
	for index, transaction := range input.Transactions {
		if transaction.Format().Kind == settlement.Kind && execution.Results[index].Code == protocol.ResultSucceeded {
			extension.SettlementCount++
		}
	}
	return codec.Encode(extension)
}
