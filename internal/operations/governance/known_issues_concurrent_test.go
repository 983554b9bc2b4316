package governance

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/knownissue"
	"nerova.example/ledger/protocol"
)

// Each proposal adds an offline validator. Two machines with one key check their approvals
// before either approval has committed, so both read the same state.
func TestSimultaneousApprovalsOfOneKeyKeepAQuorum(t *testing.T) {
	state := newEqualPowerState(t, 4)
	checkQuorum := func(validators []protocol.Validator) error {
		var totalPower uint64
		for _, validator := range validators {
			totalPower += validator.Power
		}
		if 3*state.Validators.TotalPower() <= 2*totalPower {
			return errors.New("the online validators are no quorum")
		}
		return nil
	}
	var proposals []*protocol.Proposal
	for index := range 2 {
		addition := protocol.AddValidator{Validator: protocol.Validator{PublicKey: protocol.GenerateKey().PublicKey(), Operator: "beta", Power: 10}}
		proposals = append(proposals, &protocol.Proposal{
			ID: protocol.Hash{byte(index)}, Actions: []protocol.Action{addition},
			Approvals: []protocol.PublicKey{state.Validators.At(index).PublicKey}, ApprovedPower: 10,
		})
	}

	// The two remaining validators complete the quorum of each proposal that passes their checks.
	var enactedActions []protocol.Action
	for _, proposal := range proposals {
		if !slices.ContainsFunc(state.Validators.Validators()[2:], func(approver protocol.Validator) bool {
			return state.CheckSetChanges(proposal.Actions, state.SelectConcurrentProposals(proposal, proposals, approver.PublicKey), checkQuorum) != nil
		}) {
			enactedActions = append(enactedActions, proposal.Actions...)
		}
	}
	require.NotEmpty(t, enactedActions)

	knownissue.ExpectFailure(t, "the online validators are no quorum", func(t require.TestingT) {
		require.NoError(t, checkQuorum(state.FindNewValidators(enactedActions).Validators()))
	})
}

// The last validator is offline. One proposal lowers every power, and the other sets that validator's present power.
func TestProposalThatAloneChangesNothingIsChecked(t *testing.T) {
	state := newEqualPowerState(t, 4)
	offline := state.Validators.At(3)
	checkQuorum := func(validators []protocol.Validator) error {
		var totalPower, offlinePower uint64
		for _, validator := range validators {
			if totalPower += validator.Power; validator.PublicKey == offline.PublicKey {
				offlinePower = validator.Power
			}
		}
		if 3*offlinePower >= totalPower {
			return errors.New("the online validators are no quorum")
		}
		return nil
	}
	approver := state.Validators.At(0).PublicKey
	rescaling := &protocol.Proposal{ID: protocol.Hash{1}, Approvals: []protocol.PublicKey{approver}}
	for _, validator := range state.Validators.Validators() {
		rescaling.Actions = append(rescaling.Actions, protocol.SetPower{PublicKey: validator.PublicKey, Power: 4})
	}
	unchanged := &protocol.Proposal{ID: protocol.Hash{2}, Actions: []protocol.Action{protocol.SetPower{PublicKey: offline.PublicKey, Power: offline.Power}}}
	require.Error(t, checkQuorum(state.FindNewValidators(slices.Concat(rescaling.Actions, unchanged.Actions)).Validators()))

	err := state.CheckSetChanges(unchanged.Actions, state.SelectConcurrentProposals(unchanged, []*protocol.Proposal{rescaling}, approver), checkQuorum)
	knownissue.ExpectFailure(t, "the second approval passes", func(t require.TestingT) {
		require.Error(t, err, "the second approval passes")
	})
}
