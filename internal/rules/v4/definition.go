// Package v4 defines a test-only protocol version 4: transfers may carry a value
// date, and a transfer to its sender fails. It is the example of
// docs/adding-a-protocol-version.md. Only the build tag version4 registers it.
package v4

import (
	_ "embed"

	"nerova.example/ledger/internal/rules"
	v1 "nerova.example/ledger/internal/rules/v1"
	v3 "nerova.example/ledger/internal/rules/v3"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/reference"
	"nerova.example/ledger/protocol/valuedate"
)

//go:embed vectors.json
var vectors []byte

// Define returns the rules of version 4.
func Define() rules.Definition {
	definition := v3.Define()
	definition.Version = 4
	definition.Vectors = vectors
	definition.SetOperation(valuedate.Transfer{}.Format(), v1.NewDecoder(valuedate.ReadTransfer, newDatedTransfer))
	definition.SetOperation(protocol.Transfer{}.Format(), v1.NewDecoder(protocol.ReadTransfer, newTransfer))
	definition.SetOperation(reference.Transfer{}.Format(), v1.NewDecoder(reference.ReadTransfer, newReferenceTransfer))
	return definition
}
