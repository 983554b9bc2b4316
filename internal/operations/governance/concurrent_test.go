package governance

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
)

// newEqualPowerState returns validators of power 10.
func newEqualPowerState(t *testing.T, validatorCount int) State {
	var members []protocol.Validator
	for range validatorCount {
		members = append(members, protocol.Validator{PublicKey: protocol.GenerateKey().PublicKey(), Operator: "alpha", Power: 10})
	}
	validators, err := protocol.NewValidatorSet(members)
	require.NoError(t, err)
	return State{Version: 5, Validators: validators}
}

func TestEveryCombinationOfSetChangesIsChecked(t *testing.T) {
	state := newEqualPowerState(t, maxConcurrentChangeCount+2)
	var proposals []*protocol.Proposal
	for index := range maxConcurrentChangeCount + 2 {
		change := protocol.SetPower{PublicKey: state.Validators.At(index).PublicKey, Power: 10 + 1<<index}
		proposals = append(proposals, &protocol.Proposal{ID: protocol.Hash{byte(index)}, Actions: []protocol.Action{change}})
	}
	// Each bit of the added power stands for one proposal, and only haltingPower lacks a quorum.
	checkChanges := func(concurrentCount int, haltingPower uint64) error {
		return state.CheckSetChanges(proposals[0].Actions, proposals[1:1+concurrentCount], func(validators []protocol.Validator) error {
			var totalPower uint64
			for _, validator := range validators {
				totalPower += validator.Power
			}
			if totalPower-state.Validators.TotalPower() == haltingPower {
				return errors.New("no quorum")
			}
			return nil
		})
	}
	for haltingPower := uint64(1); haltingPower < 32; haltingPower++ {
		require.Equal(t, haltingPower%2 == 1, checkChanges(4, haltingPower) != nil, "added power %05b", haltingPower)
	}
	require.NoError(t, checkChanges(maxConcurrentChangeCount, 0))
	require.ErrorContains(t, checkChanges(maxConcurrentChangeCount+1, 0), "until some are enacted or withdrawn")
}

func TestReaddedValidatorDoesNotLoseItsGovernanceKeys(t *testing.T) {
	state := newEqualPowerState(t, 4)
	validator, other := state.Validators.At(0), state.Validators.At(1)
	removal := protocol.RemoveValidator{PublicKey: validator.PublicKey}
	for _, addition := range []protocol.Action{protocol.AddValidator{Validator: validator}, protocol.RotateKey{OldKey: other.PublicKey, NewKey: validator.PublicKey}} {
		proposal := &protocol.Proposal{Actions: []protocol.Action{removal, addition}}
		state.GovernanceAccounts = nil
		require.NoError(t, state.CheckConflicts(proposal, nil))
		state.GovernanceAccounts = protocol.GovernanceAccounts{{Validator: validator.PublicKey, Account: protocol.Address{1}}}
		require.ErrorContains(t, state.CheckConflicts(proposal, nil), "would return its governance to the voting key")
	}
}

func TestProposalThatChangesNothingAloneIsChecked(t *testing.T) {
	state := newEqualPowerState(t, 4)
	approver, offlineKey := state.Validators.At(0).PublicKey, state.Validators.At(3).PublicKey
	scaling := &protocol.Proposal{ID: protocol.Hash{1}, Approvals: []protocol.PublicKey{approver}}
	for _, validator := range state.Validators.Validators() {
		scaling.Actions = append(scaling.Actions, protocol.SetPower{PublicKey: validator.PublicKey, Power: 4})
	}
	unchanged := &protocol.Proposal{ID: protocol.Hash{2}, Approvals: scaling.Approvals, Actions: []protocol.Action{protocol.SetPower{PublicKey: offlineKey, Power: 10}}}
	checkQuorum := func(validators []protocol.Validator) error {
		var onlinePower, offlinePower uint64
		for _, validator := range validators {
			if validator.PublicKey == offlineKey {
				offlinePower += validator.Power
			} else {
				onlinePower += validator.Power
			}
		}
		if onlinePower <= 2*offlinePower {
			return errors.New("no quorum")
		}
		return nil
	}
	openProposals := []*protocol.Proposal{scaling, unchanged}
	for _, proposal := range openProposals {
		require.NoError(t, state.CheckSetChanges(proposal.Actions, nil, checkQuorum))
		require.ErrorContains(t, state.CheckSetChanges(proposal.Actions, state.SelectConcurrentProposals(proposal, openProposals, approver), checkQuorum), "no quorum")
	}
}
