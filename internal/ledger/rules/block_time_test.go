package rules_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/conformance"
	"nerova.example/ledger/internal/ledger/election"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
)

func setParameters(t *testing.T, chain *conformance.Chain, parameters protocol.Parameters) {
	execution := commitBlock(t, chain, signPropose(chain, 0, protocol.UpdateParameters{Parameters: parameters}))
	require.Equal(t, protocol.ResultSucceeded, execution.Results[0].Code)
}

// Version 5 schedules version 7 in the block that confirms version 6, and has a suspension in progress.
func TestPendingDelaysKeepTheirDurationAtTenTimesTheBlockRate(t *testing.T) {
	const delayBlocks, intervalMs = 30, 2000
	chain, following := newChain(t, 5, 10, 1), protocol.VersionDigest{Version: 7, Digest: protocol.Hash{7}}
	setParameters(t, chain, protocol.Parameters{ActivationDelay: delayBlocks, BlockIntervalMs: intervalMs})
	commitBlock(t, chain, signSignal(chain, 0, chain.Registry.Supported()[5], following))
	for chain.Header.Height+1 < chain.System.Schedule.Height {
		commitBlock(t, chain)
	}
	report := protocol.ProposerReport{Height: chain.Header.Height, Proposer: derivePublicKey(1)}
	input := chain.NewInput(chain.SignOperation(report, conformance.DeriveValidatorKey(0)))
	input.NextVersion = 6
	_, err := chain.AppendBlock("", input)
	require.NoError(t, err)
	confirmed := chain.Header
	expectedDueMs := confirmed.TimeMs + delayBlocks*intervalMs
	expectedEndMs := confirmed.TimeMs + (chain.System.Proposers.Suspensions[0].EndHeight-confirmed.Height)*intervalMs

	setParameters(t, chain, protocol.Parameters{BlockIntervalMs: intervalMs / 10})
	require.EqualValues(t, delayBlocks*intervalMs/1000, chain.System.Parameters.ActivationDelay)
	require.Equal(t, rules.Schedule{Target: following, TimeMs: expectedDueMs}, chain.System.Schedule)
	estimatedHeight, estimatedMs := chain.System.EstimateConfirmation(chain.Header)
	require.Equal(t, expectedDueMs, estimatedMs)
	for chain.System.Schedule.Height == 0 {
		commitBlock(t, chain)
	}
	require.Equal(t, []uint64{expectedDueMs, estimatedHeight}, []uint64{chain.Header.TimeMs, chain.System.Schedule.Height})

	for chain.System.Proposers.Suspensions[0].EndHeight == election.OpenEnd {
		require.Equal(t, []int{1}, chain.System.Proposers.ListSuspended(chain.System.Validators, chain.Header.Height+3))
		commitBlock(t, chain)
	}
	require.Equal(t, expectedEndMs, chain.Header.TimeMs)
	require.Equal(t, []int{1}, chain.System.Proposers.ListSuspended(chain.System.Validators, chain.Header.Height+2), "a ranking that was already known has changed")
	require.Empty(t, chain.System.Proposers.ListSuspended(chain.System.Validators, chain.Header.Height+3))
}

// The first height of version 6 is ranked before its parent executes, and so are its regions and its change count.
func TestNextMembershipHoldsAcrossTheActivation(t *testing.T) {
	for changeOffset := range uint64(4) {
		chain := newChain(t, 5, 10, 1)
		commitBlock(t, chain, signSignal(chain, 0, chain.Registry.Supported()...))
		for offset := range uint64(6) {
			announced, input := chain.System.GetNextMembership(), chain.NewInput()
			if offset == changeOffset {
				input.Transactions = protocol.Transactions{signPropose(chain, 0, protocol.SetPower{PublicKey: derivePublicKey(0), Power: 20})}
			}
			if target, isDue := chain.System.FindDueUpgrade(chain.Header.Height + 1); isDue {
				input.NextVersion = target.Version
			}
			_, err := chain.AppendBlock("", input)
			require.NoError(t, err)
			require.Equal(t, announced, chain.System.GetMembership())
		}
		require.EqualValues(t, 6, chain.Header.Version)
		require.Equal(t, min(changeOffset, 1), chain.System.Regions.ChangeCount, "the block at offset 1 confirms")
	}
}
