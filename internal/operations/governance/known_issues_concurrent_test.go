package governance

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/knownissue"
	"nerova.example/ledger/protocol"
)

// Each proposal adds an offline validator. Commands of earlier builds announce no approval,
// so two with one key that run at once both check only the same state.
func TestUnannouncedApprovalsKeepAQuorum(t *testing.T) {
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
