// Package v4 defines protocol version 4. It is frozen.
package v4

import (
	_ "embed"

	"nerova.example/ledger/internal/ledger/rules"
	v3 "nerova.example/ledger/internal/ledger/rules/v3"
)

//go:embed vectors.json
var vectors []byte

// Define returns the rules of version 4.
func Define() rules.Definition {
	definition := v3.Define()
	definition.Version = 4
	definition.Vectors = vectors
	definition.Config.IsInRulesDigest = true
	definition.Config.ReschedulesOnDelayChange = true
	definition.Config.ClosesOutdatedProposals = true
	addRestrictions(&definition)
	addAccountFormats(&definition)
	addGovernanceFormats(&definition)
	addProposerReports(&definition)
	definition.BuildHeaderExtension = buildHeaderExtension
	return definition
}
