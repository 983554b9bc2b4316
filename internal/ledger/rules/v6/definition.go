// Package v6 defines protocol version 6. Its rules can change until it is frozen.
package v6

import (
	_ "embed"

	"nerova.example/ledger/internal/ledger/rules"
	v5 "nerova.example/ledger/internal/ledger/rules/v5"
)

//go:embed vectors.json
var vectors []byte

// Define returns the rules of version 6.
func Define() rules.Definition {
	definition := v5.Define()
	definition.Version = 6
	definition.Vectors = vectors
	return definition
}
