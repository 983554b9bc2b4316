package model

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"nerova.example/ledger/internal/ledger/conservation"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/record"
)

// executeEarly executes and audits one transaction at a time at estimatedTimeMs, as a validator does before
// the proposal. It returns the results of the block that it finishes from the last prefix that is valid at input.TimeMs.
func (c *recordChain) executeEarly(t require.TestingT, input rules.Input, estimatedTimeMs uint64) []protocol.Result {
	system, err := rules.LoadSystem(c.genesis, c.state)
	require.NoError(t, err)
	prefix, err := c.registry.BeginBlock(system, c.parent, estimatedTimeMs)
	require.NoError(t, err)
	state := c.state
	for index := range input.Transactions {
		part := input.Transactions[index : index+1]
		auditor := conservation.NewAuditor(state, part, index)
		extended, changes, err := prefix.Extend(rules.UseReader(auditor), part)
		require.NoError(t, err)
		require.Nil(t, auditor.CheckChanges(system, changes))
		if !extended.IsValidAt(input.TimeMs) {
			break
		}
		prefix, state = extended, state.ApplyWrites(changes.Writes)
	}
	auditor := conservation.NewAuditor(state, input.Transactions[prefix.Len():], prefix.Len())
	execution, err := prefix.Finish(rules.UseReader(auditor), input)
	require.NoError(t, err)
	require.Nil(t, auditor.CheckChanges(system, &execution.Changes))
	return execution.Results
}

// A false violation of conservation, or a result that depends on the estimate of the block time, would halt the chain.
func TestEarlyExecutionOfPaymentRecordsIsExactAndConservesMoney(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		chain := newRecordChain(t, rapid.Bool().Draw(t, "isUpgraded"))
		for range 12 {
			input := rules.Input{Parent: chain.parent, NextVersion: record.Version}
			input.TimeMs = chain.parent.TimeMs + rapid.SampledFrom([]uint64{1, testRetentionMs, testRetentionMs + 1, defaultRetentionMs}).Draw(t, "intervalMs")
			for range 6 {
				input.Transactions = append(input.Transactions, chain.drawTransaction(t, input.TimeMs))
			}
			results := chain.executeEarly(t, input, input.TimeMs-rapid.SampledFrom([]uint64{0, 1, testRetentionMs}).Draw(t, "estimateErrorMs"))
			require.Equal(t, chain.executeBlock(t, input.TimeMs, input.Transactions...), results)
		}
	})
}
