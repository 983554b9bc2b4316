// Package v5 defines protocol version 5. It is frozen.
package v5

import (
	_ "embed"

	"nerova.example/ledger/internal/ledger/rules"
	v4 "nerova.example/ledger/internal/ledger/rules/v4"
)

//go:embed vectors.json
var vectors []byte

// Define returns the rules of version 5.
func Define() rules.Definition {
	definition := v4.Define()
	definition.Version = 5
	definition.Vectors = vectors
	countDelegatedSettlements(&definition)
	addGovernanceFormats(&definition)
	addFrozenBurns(&definition)
	return definition
}
