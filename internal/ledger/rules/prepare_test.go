package rules_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/conformance"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/ledger/rules/rulestest"
	"nerova.example/ledger/protocol"
)

func TestPreparationChangesNoResult(t *testing.T) {
	chain := newChain(t, 3, 1)
	leg := modelLeg{senderIndex: 0, recipientIndex: 1, amount: protocol.NewAmount(5)}
	input := chain.NewInput(signTransfer(chain, 0, 1, 5), signSettlement(chain, []modelLeg{leg, leg}), signTransfer(chain, 2, 2, 5),
		signSignal(chain, 0, chain.Registry.Supported()...), signPropose(chain, 0, protocol.SetPower{PublicKey: derivePublicKey(0), Power: 2}))
	expected, err := chain.Registry.Execute(chain.System, chain.State, input)
	require.NoError(t, err)
	// Each execution reuses the instructions that the previous one applied.
	for index, transaction := range input.Transactions {
		expectedKeys := chain.Registry.AppendKeys([]protocol.Hash{}, chain.System, transaction)
		require.Equal(t, expectedKeys, chain.Registry.Prepare(chain.System, input.Transactions[index:index+1]))
		actual, err := chain.Registry.Execute(chain.System, chain.State, input)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestPreparationUnderOtherRulesIsIgnored(t *testing.T) {
	const defectiveAmount = 666
	definitions := release.ListDefinitions()
	definitions[0] = rulestest.AddDefect(definitions[0], defectiveAmount)
	chain := newChain(t, 1, 1)
	chain.Registry = rules.NewRegistry(definitions...)
	transfer := signTransfer(chain, 0, 1, defectiveAmount)
	require.Len(t, chain.Registry.Prepare(chain.System, protocol.Transactions{transfer}), 2)

	otherNetwork := newChain(t, 1, 2)
	requireRefusal(t, protocol.RefusalWrongNetwork, chain.Registry.Check(otherNetwork.System, transfer))
	require.Empty(t, chain.Registry.Prepare(otherNetwork.System, protocol.Transactions{transfer}))

	// With the defective instruction of version 1, the second transfer would overdraw.
	activateVersion(t, chain, chain.Registry.Supported()[1])
	execution := commitBlock(t, chain, transfer, signTransfer(chain, 0, 1, conformance.OpeningBalance-defectiveAmount))
	require.Equal(t, protocol.ResultSucceeded, execution.Results[1].Code)
}
