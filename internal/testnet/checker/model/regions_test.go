package model

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/conformance"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
)

func TestModelHasTheRegionsOfTheRules(t *testing.T) {
	var vectors rules.Vectors
	require.NoError(t, json.Unmarshal(release.ListDefinitions()[rules.FirstRegionsVersion-1].Vectors, &vectors))
	_, governance := loadGenesisModel(t, vectors)
	unrecorded := release.ListDefinitions()
	for index := range unrecorded {
		unrecorded[index].Vectors = nil
	}
	chain, err := conformance.NewChainFromVectors(rules.NewRegistry(unrecorded...), vectors)
	require.NoError(t, err)
	// The part on regions precedes the first payment.
	for _, block := range vectors.Blocks {
		if block.Expected.Rejection != "" {
			continue
		}
		input := chain.NewInput()
		input.TimeMs = block.TimeMs
		for _, encoded := range block.Transactions {
			transaction, err := protocol.DecodeTransaction(encoded)
			require.NoError(t, err)
			input.Transactions = append(input.Transactions, transaction)
		}
		execution, err := chain.AppendBlock(block.Name, input)
		require.NoError(t, err)
		for index, transaction := range input.Transactions {
			require.NoError(t, governance.ApplyResult(&chain.Header, transaction, execution.Results[index].Code), block.Name)
		}
		members := chain.System.GetNextMembership()
		for index, validator := range members.Validators.Validators() {
			require.Equal(t, members.Regions.GetName(index), governance.GetRegion(validator.PublicKey), block.Name)
		}
		require.True(t, slices.Equal(members.Regions.Preferred, governance.ListPreferredRegions()), block.Name)
		if block.Name == "no region remains" {
			return
		}
	}
	t.Fatal("the vectors have no part on regions")
}

func TestModelRejectsAConfirmationBeforeTheActivationTime(t *testing.T) {
	governance := NewGovernance(&Ledger{}, nil, protocol.Parameters{})
	require.NoError(t, governance.enactActions(&protocol.Header{Version: 6}, []protocol.Action{protocol.SetActivationTime{Version: 7, NotBeforeMs: 5000}}))
	require.NoError(t, governance.CheckConfirmation(&protocol.Header{Version: 6, NextVersion: 6, TimeMs: 4000}))
	// The parent of the confirming block must have reached the time.
	require.ErrorContains(t, governance.CheckConfirmation(&protocol.Header{Version: 6, NextVersion: 7, TimeMs: 5000}), "expected a time after 5000 ms")
	require.NoError(t, governance.CheckConfirmation(&protocol.Header{Version: 6, NextVersion: 7, TimeMs: 5001}))
}
