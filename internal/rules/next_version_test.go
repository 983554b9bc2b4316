package rules_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/conformance"
	"nerova.example/ledger/internal/release"
	"nerova.example/ledger/internal/rules"
	v4 "nerova.example/ledger/internal/rules/v4"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/valuedate"
)

func TestNewVersionNeedsOnlyItsDefinition(t *testing.T) {
	registry := rules.NewRegistry(append(release.ListDefinitions()[:3], v4.Define())...)

	chain, key := newChain(t, 3, 1), conformance.DeriveAccountKey(0)
	early := chain.SignOperation(valuedate.Transfer{Transfer: newTransfer(1, 5), NotBeforeMs: 1 << 63}, key)
	due := chain.SignOperation(valuedate.Transfer{Transfer: newTransfer(1, 5)}, key)
	requireRefusal(t, protocol.RefusalFeatureNotActive, registry.Check(chain.System, due))
	requireSameExecution(t, []*rules.Registry{chain.Registry, registry}, chain, due)

	activateVersion(t, chain, registry.Supported()[3])
	chain.Registry = registry
	results := commitBlock(t, chain, early, due).Results
	require.Equal(t, valuedate.ResultTooEarly, results[0].Code)
	require.Equal(t, protocol.ResultSucceeded, results[1].Code)
}
