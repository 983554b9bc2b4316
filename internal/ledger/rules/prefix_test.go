package rules_test

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/conformance"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/ledger/rules"
)

// executeInParts executes input in parts of partSize at estimatedTimeMs, and finishes from the last prefix that is valid.
func executeInParts(t *testing.T, chain *conformance.Chain, input rules.Input, estimatedTimeMs uint64, partSize int) (_ *rules.Execution, reusedCount int, _ error) {
	valid, err := chain.Registry.BeginBlock(chain.System, chain.Header, input.TimeMs)
	require.NoError(t, err)
	prefix, err := chain.Registry.BeginBlock(chain.System, chain.Header, estimatedTimeMs)
	require.NoError(t, err)
	state, validState := chain.State, chain.State
	for part := range slices.Chunk(input.Transactions, partSize) {
		extended, changes, err := prefix.Extend(rules.UseReader(state), part)
		if err != nil {
			break
		}
		// The last part is discarded, which shows whether it has modified its predecessor.
		if prefix, state = extended, state.ApplyWrites(changes.Writes); prefix.IsValidAt(input.TimeMs) && prefix.Len() < len(input.Transactions) {
			valid, validState = prefix, state
		}
	}
	execution, err := valid.Finish(rules.UseReader(validState), input)
	if err == nil {
		execution.Header.StateRoot = validState.ApplyWrites(execution.Writes).ComputeRoot()
		execution.Header.PayloadHash = input.Transactions.ComputeHash()
	}
	return execution, valid.Len(), err
}

func TestExecutionInPartsReproducesEveryVector(t *testing.T) {
	// The state of the vectors holds the digests of rules without vectors.
	unrecorded := release.ListDefinitions()
	for index := range unrecorded {
		unrecorded[index].Vectors = nil
	}
	registry := rules.NewRegistry(unrecorded...)
	for _, definition := range release.ListDefinitions() {
		var vectors rules.Vectors
		require.NoError(t, json.Unmarshal(definition.Vectors, &vectors))
		chain, err := conformance.NewChainFromVectors(registry, vectors)
		require.NoError(t, err)
		totalReusedCount := 0
		for _, block := range vectors.Blocks {
			input, err := block.DecodeInput(chain.System, chain.Header)
			if err != nil {
				continue
			}
			expected, expectedErr := registry.Execute(chain.System, chain.State, input)
			for index, estimatedTimeMs := range []uint64{input.TimeMs, input.TimeMs - 1, input.TimeMs + 1, chain.Header.TimeMs} {
				actual, reusedCount, err := executeInParts(t, chain, input, estimatedTimeMs, 1+index%3)
				if totalReusedCount += reusedCount; expectedErr != nil {
					require.ErrorIs(t, err, rules.ErrInvalidBlock, block.Name)
					continue
				}
				require.NoError(t, err, block.Name)
				require.Equal(t, block.Expected.BlockHash, actual.Header.ComputeHash(), block.Name)
				for index := range input.Transactions {
					require.Equal(t, expected.GetStateChanges(index), actual.GetStateChanges(index), block.Name)
				}
			}
			_, _ = chain.AppendBlock(block.Name, input) // Some blocks are invalid.
		}
		require.Greater(t, totalReusedCount, 100)
	}
}
