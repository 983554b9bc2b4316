package model

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/conformance"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/storage/state/entryfile"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/trie"
)

func loadGenesisModel(t *testing.T, vectors rules.Vectors) (*Ledger, *Governance) {
	var state rules.MemoryState
	for _, entry := range vectors.GenesisState {
		state = append(state, trie.Entry{Key: entry.Key, Value: entry.Value})
	}
	system, err := rules.LoadSystem(protocol.Hash{}, state)
	require.NoError(t, err)
	openingBalance := codec.Encode(protocol.NewAmount(conformance.OpeningBalance))
	balances := slices.DeleteFunc(state, func(entry trie.Entry) bool { return !slices.Equal(entry.Value, openingBalance) })
	var assets []Asset
	for _, asset := range system.Assets {
		assets = append(assets, Asset{Issuer: asset.Issuer, Supply: protocol.NewAmount(uint64(len(balances) / len(system.Assets) * conformance.OpeningBalance))})
	}
	ledger, err := NewLedger(assets, entryfile.IterateSlice(balances), nil)
	require.NoError(t, err)
	return ledger, NewGovernance(ledger, system.Validators.Validators(), system.Parameters)
}

// The vectors hold the governance that random payments lack: new assets, issuers and validators.
func TestModelAgreesWithConformanceVectors(t *testing.T) {
	for _, definition := range release.ListDefinitions() {
		var vectors rules.Vectors
		require.NoError(t, json.Unmarshal(definition.Vectors, &vectors))
		ledger, governance := loadGenesisModel(t, vectors)
		for _, block := range vectors.Blocks {
			header := &protocol.Header{Version: definition.Version, TimeMs: block.TimeMs}
			for index, result := range block.Expected.Results {
				transaction, err := protocol.DecodeTransaction(block.Transactions[index])
				require.NoError(t, err)
				expected := protocol.ResultCode(result[protocol.TransactionIDSize])
				if rules.IsSystemTransaction(transaction) {
					require.NoError(t, governance.ApplyResult(header, transaction, expected), block.Name)
					continue
				}
				actual, err := ledger.ExecuteTransaction(header, transaction)
				require.NoError(t, err)
				require.Equal(t, expected, actual, "%s, transaction %d", block.Name, index)
			}
		}
	}
}
